# A reused label moved before the rollout was judged

**How it showed.** `deploy --label stable` of a failing version halted, and requests that named `stable` got `NO_CAPACITY` until an operator
moved the label back. So did `import` of a changed version directory, and `rollout undo` after either.

**Cause.** The label moved in the same change as `active_digest`, and a request that names a digest gets no other.

**Fix.** When a change moves a label from the serving digest to a new active one, the leader records the former digest in
`former_digests_by_label`. While that digest is the one that serves if the rollout goes no further, requests with the label are routed like
those without a version. They feed the canary stage, stay with the stable version after a halt, and return with an undo. If a third digest
could answer such a request, the label names the former digest instead, and the new one once that is rolling out. A policy without the field means what it did.

| Option | Verdict |
|---|---|
| The command moves the label once the rollout has completed | Rejected. `--no-wait` and an interrupted command would never move it |
| The leader edits `version_labels` at the promotion | Rejected. The pool would differ from the applied file, and the next `apply` would move the label at once |
| Until the promotion, the label names the former digest | Rejected. If every client names the label, the candidate gets no request and is never judged |

`get`, `describe` and commands show the declared digest. The first form of the fix had two outages, which a model-run test on real processes found.
Revoking the halted digest dropped the label; it now returns to the former digest if that becomes the active one. Beside a held canary, the label stayed on
the former digest while that lost its replicas.

Two faults remained after that. Beside a held canary above 0%, the label named the former digest during the canary stage, so the candidate was promoted untested.
Such requests now follow the rollout too, and the gateway leaves them out of the held canary's share. And a label remembered one former digest, so it got
`NO_CAPACITY` after a return by two versions. It now remembers eight, in `earlier_digests_by_label`.

**Test.** `LabelRolloutTest` and `VersionPropertyTest`.
