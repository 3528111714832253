# The serving version is part of the policy

## Problem

In 0.4.0 the [rollout records](rollout-records.md) were replicated beside the policy and changed without a revision. Whatever kept only the
policy lost them: a gateway's disk, a forced restore from the gateways, and the data of 0.3.0. The leader then guessed, from running
replicas, from the gateways' last routings, from the text of the history, and by loading each earlier digest in turn. Each fix of a guess
added another, and three open bugs served a retired or halted digest ([1](bugs/mixed-pool-serves-retired-digest.md),
[2](bugs/upgrade-revives-halted-digest.md), [3](bugs/restore-reverts-rollout.md)). The journal of the second shows pairs of histories with
equal data and opposite right answers, so no guess could be right.

## Decision

`ModelPolicy.rollout` holds the record, and every step is a revision. A model without a record serves its active version and no other.
Gateways derive their routing from the record. The guessing is deleted.

The earlier entry rejected this for three costs. Each has an answer:

| Cost | Answer |
|---|---|
| Every model's first load would be a revision | A first version is stable by declaration, and has no stored record. Its phase is the leader's observation, on which no request depends |
| `get` and `apply` would meet 412 | `Policy.progress_revisions` is the latest run of revisions that only recorded progress, and `apply` repeats its request at the current revision if its file's is in that run. At first `If-Match` itself accepted them all. That broke its contract: a linearizability checker saw 5 of 477 conditional writes land two revisions after their base. The range counts only while it ends at the current revision, so a writer that does not know it, such as a 0.4.0 leader, invalidates it |
| Every node is told of every stage | Proposals share one revision, at most five times a second. In virtual time, 100 simultaneous rollouts of idle models take at most 20 revisions (`IdleRolloutTest`) |

Two consequences of the first answer were accepted. A rollout now checks its signature against a first version that was never loaded, where
0.4.0 skipped the check. A new leader shows a first version without replicas as `unloaded`, where 0.4.0 remembered `complete`. Committing first
loads would have kept both, at the price of revisions that no operator caused in every quiet pool.

Signatures left the record: at up to 4 KiB for each of 50,000 models they would dominate the policy. A leader that has not seen the stable
signature loads that version once.

## Idle models

0.4.0 began a trial only when a request came, so 45 s after `rollout start`, 39 of a model's next 60 results were old. The candidate now loads
at once and replaces the stable version after the signature check. The stable version stays in the record until the first result.

| If the first requests fail | Result |
|---|---|
| Halt | Rejected on paper. No other version has had those inputs, so three malformed requests would bring a retired digest back permanently |
| Count only failures, and no rejections | Rejected on paper. A version that rejects every valid request would stay |
| Load the stable version, and run the skipped trial | Chosen. Its first form looped under a client that sends only malformed requests: complete, roll back, pass, complete. Rejections that the stable version has shared in a trial therefore trigger nothing |

A model-run black-box test then found that a second change of an idle model lost the rollback: the version without a result became the stable one, and
every request failed permanently. Keeping only the oldest version as the rollback would skip a good one in between. So a proven version is marked until its first
result, and a marked stable version that only fails gives way to the one before it (`IdleRolloutTest.rollbackOutlastsFurtherChangesWithoutRequests`).

That fix first counted rejections too. After a halt, 100 malformed requests then brought the retired version back permanently. Rejections now move the stable
version only within a trial, where the earlier version gets the same inputs and the candidate can still complete.

## A burst of bad inputs

`burstOfInputsThatBothVersionsFailHaltsNothing` failed once commits were 200 ms apart, with 12 errors in 22 requests. It had passed by timing:
a failure counts as shared only if its repetition reaches the stable version, and in a burst those replicas are suspect too. The baseline was the
last minute's error ratio, which 3 s hardly move. A candidate is now also compared with the stable version's ratio since its own first error.

## Release 0.4.0

A rolling upgrade can hand leadership back to 0.4.0, which drops unknown fields from every model that it writes.

- The state machine keeps that leader's records in `ControllerState.rollouts`, where they take precedence. The next new leader plans with them
  from its first round, and commits them into the policy. Reading old logs, snapshots and backups is the same code.
- New leaders write a copy of each record in the old form, into commands and snapshots.
- The leader still sends `ModelRouting`, which is all that a 0.4.0 gateway reads.

`UnmigratedRecords` and the relayed routings can go once 0.4.0 nodes are no longer supported, except for reading stored data.

Workers and gateways before 0.4.0 are refused. The simulator's workers turned out to have been of that kind: they did not declare that they hold
two versions of one digest, so a change of `memory` had never been simulated as it runs. Its checker of pinned replicas then reported 5 of the first
seeds, because it took two such versions for one replica. It now tells them apart.

## Tests

`CommittedRolloutTest`, `IdleRolloutTest` and `RolloutPropertyTest` run production routers in virtual time. `StoredDataTest` opens files that the
three earlier releases wrote. `benchmarks/promises/upgrade_versions.py` upgrades real clusters. In one run each, from 0.4.0 with leaders of both releases in turn,
from 0.3.0 through 0.4.0, and from 0.3.0 with a full stop, every result came from the expected version.
