# A version is one stored definition

## Problem

In 0.5.0 a version was a digest, a runtime and a number of bytes. Whether those bytes were derived, the batching and the threads were read from the model's present entry.
Tests on real processes showed four consequences: a failed deployment [batched](bugs/failed-deploy-batches-stable-version.md) or [starved](bugs/halted-rollout-shrinks-stable-memory.md)
the previous version, and `set reserve` [defeated an undo](bugs/derived-memory-defeats-undo.md) or [ended a halt](bugs/derived-memory-ends-halt.md).

The options below were compared by reading the code. None but the chosen ones was built or measured.

## Where the settings are stored

| Option | Verdict |
|---|---|
| Add them to `ReplicaVersion` | Rejected. Workers and gateways of 0.5.0 rebuild that message from three fields and compare it, so a rolling upgrade would lose every route. A change of batching would also reload the replicas |
| Store them with the approval of each digest | Rejected. Two versions can have one digest, and the store compares approvals for equality |
| Store them in the rollout record | Rejected. A leader of 0.5.0 copies the record's unknown fields through its own changes, so they would go stale |
| **A list of `VersionDefinition` in the model, by `ReplicaVersion`** | Chosen. A leader of 0.5.0 drops it at its next change of the model, which restores that release's behaviour and nothing worse |

A definition that equals the entry and has no batching is not stored, so most models have the bytes that they had. A policy of 0.5.0 is thereby valid as it is.
A proven version's own `memory_derived` now counts, and an inactive digest without a stored definition has no batching, unless it is a canary that was never proven.
The first design gave it the entry's batching, which [may have arrived with a later digest](bugs/restarted-version-inherits-batching.md).

## Digests that have left the record

An undo, a replaced halt, an aborted canary and the ninth rollout each remove a version from the record, while its digest stays approved.

| Option | Verdict |
|---|---|
| Keep its `VersionDefinition` | Rejected. It repeats the digest's 71 characters, so it nearly doubles the size of each of up to 256 approvals |
| Restore all of its settings | Rejected. The memory, threads or batching may be why it has halted or was undone, and `rollout start` has no option to change them |
| Mark the models whose definitions are complete, to tell them from those of 0.5.0 | Rejected. A missing definition can simply mean no batching, which is right for every model |
| **A `DigestDefinition` of about 25 bytes, combined with the inherited settings** | Chosen. The digest gets its own runtime, the smaller batch size, and the larger memory and thread count if it was proven |

## Derived memory

| Option | Verdict |
|---|---|
| Never change the bytes of a version, and compute its footprint separately | Rejected. About twenty places in the planner and the worker count those bytes, and a footprint that grows in place can overcommit a worker |
| Derive every version in the record again at each change | Rejected. `deploy --replicas` would reload the stable version, which a failed deployment must leave alone |
| **Rename the version in the record when it is active with another derived size** | Chosen. Stages and verdicts stay, and the replicas of the former size are outgoing, as after an undo |

A stable version that is pinned during a halt therefore counts as its session only, although it has a process of its own. Its limit is right.

## Edits in place

An edit of batching without a new digest cannot be told from a second `deploy` of a halted digest with another option. Applying it to every version would bring the wrong answers back.
So it applies to the active version, to a held canary while the stable digest is active, and otherwise only if it is a decrease.

## What `import` has set

| Option | Verdict |
|---|---|
| Skip a model whose digests are all approved | Rejected. Deleting the highest version directory, or changing `dynamic_batching` of an ONNX model, would have no effect. It is the fallback for a model without a record |
| A key in the pool file | Rejected. The command of 0.5.0 refuses an entry with an unknown key, and `diff` would show it against every file in version control |
| Read the history | Rejected. It has only the last 1,000 changes |
| **A text beside the entry, which only the command interprets** | Chosen. It is committed with the change, and other changes keep it |

The first plan read an ensemble's steps from its artifact. The command cannot download artifacts, so the record has the steps too.

## Tests

The simulator's regression tests name seeds, whose runs a new random operation would change. The random deployments, halts, undos, revocations, labels, canaries and reserves are therefore in
`VersionPropertyTest`, which runs the production planner, workers and routers in virtual time, and compares each process's settings with the expected version.
