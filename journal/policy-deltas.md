# Changing one model of many

## Problem

A company that trains a model for each customer has tens of thousands of models, and many jobs that each change one. In 0.4.0
that did not work, for two reasons that reading the code showed.

- The only change was a replacement of the whole pool under its one revision. Any two writers conflicted, and each attempt sent,
  parsed and checked every model.
- Revisions already travelled as differences, but every node then rebuilt its index of all models, and every consumer walked all
  of them to find the one that had changed.

## The index

`PolicySnapshot.compareModels` gives consumers the difference between any two snapshots, and `changeModels` derives one.

| Option | Verdict |
|---|---|
| Hand each consumer the `PolicyUpdate` | Not built. A consumer can skip revisions, or get a whole snapshot after a reconnection, so each would need two paths |
| Each snapshot links to its parent and its changes | Not built. The chain must be cut to free memory, and a comparison across the cut needs the second path again |
| A persistent tree from a library | Not built. A gateway looks a model up several times for each request, and the libraries offer no comparison that skips shared subtrees |
| 256 hash maps, copied on write | **Chosen.** A lookup is one more array access. Two snapshots are compared by the identity of their shards, and unrelated ones take the same path at the full cost |

Only the chosen option was measured. The protobuf `Policy` still lists all models, because backups, the stored policy and many
readers use it, so a revision copies one array of references.

## A model's revision

A hash of the entry would need no stored field, but scripts expect a revision to rise and to appear in `history`. So
`ModelPolicy.revision` is the pool's revision that last changed the model's entry. It is assigned in one place,
`Commands.createPolicyChange`, so that replacing the whole pool or restoring a backup also makes a stale writer fail. The
progress of a rollout does not change it. A model that 0.4.0 stored has none, and shows the revision at the
leader's election ([why](bugs/upgrade-loses-model-update.md)).

The guard against a slow request that reverts a later one was global. With independent writers it would have refused any change
that waited over 1 s for the store, so `ArrivalOrder` keeps it by model.

## Measurements

`benchmarks/scale/change_model.py --models 4000 --changes 30`, with three controllers and three gateways on two CPUs of a busy
32-core machine, alternately. The JVMs are barely warm, which inflates every figure. CPU times are sums over the three nodes.

| | Median acknowledgement, ms | Controllers, CPU ms per change | Gateways, CPU ms per change |
|---|---|---|---|
| d58caf23, whole pool | 268, 242, 267 | 134, 122, 128 | 141, 126, 152 |
| a35ac3f1, one model | 102, 131, 133 | 55, 65, 62 | 66, 84, 87 |
| a35ac3f1, whole pool (one run) | 269 | 176 | 86 |
| a35ac3f1, one model of 62 (one run) | 77 | 70 | 23 |

Each change by itself, from an earlier series of two pairs: the index and the call for one model took the controllers from 133 and 86
to 47 and 37 ms, and did little for the gateways (142 and 90, against 98 twice). Visiting only the changed routes and quotas gave the
gateways' gain above. A change of one model now costs the controllers as much among 4,000 models as among 62.

With 20,000 models on those two CPUs, the first `PUT` got 503 in all three runs of d58caf23 and in two of three of the new code, so
there is no comparison at that size.

## What still costs more with more models

- A gateway serializes and syncs its whole policy for every revision. This is the likely cause of its remaining factor of three; it
  was not profiled. It needs a log of differences beside a snapshot.
- Changes are committed one at a time, each with a second entry for its acknowledgement. Concurrent ones should share an entry.
- A change that approves or revokes a digest scans the list of revocations, which has up to 50,000 entries.
- A change of a model with a reserve checks all reserves, and `GET /v1/pool` is not paged.
- The idle controllers use 0.5 cores with 4,000 models, and 0.3 with 62.
- The limits of 20,000 models and 12 MiB remain, because a whole policy must fit one log entry.
