# Changing one model of many

## Problem

A company that trains a model for each customer has tens of thousands of models, and many jobs that each change one. In 0.4.0
that did not work, for two reasons that reading the code showed.

- The only change was a replacement of the whole pool under its one revision. Any two writers conflicted, and each attempt sent,
  parsed and checked every model.
- Revisions already travelled as differences, but every node then rebuilt its index of all models, and every consumer walked all
  of them to find the one that had changed.

The first step gave each model a revision and a call of its own, and kept the parsed models in 256 copy-on-write hash maps. With
50,000 models, 180 workers and 24 gateways on separate machines, five changes a second then made 85% of the receipts late: each gateway
spent 0.24 cores on writing its whole policy and 0.47 on garbage collection, with 204 of 256 MB of its old generation live.

## The representation

A gateway needs the few models that have traffic, and must keep all. What it holds decides its collections' pauses.

| Option | Objects for each model | Verdict |
|---|---|---|
| Parsed messages in 256 hash maps, beside a `Policy` that lists them all | About 15 | Built first (a35ac3f1). Each revision copied the list, and a revocation also 100,000 boxed ids |
| One byte array for each shard | Under 1 | Not built. Each change would promote a whole shard, and so bring full collections |
| **Each model serialized, in a persistent radix tree** | 3, with the index by digest | **Chosen.** A gateway's heap after a young collection has 99 MB with 200,000 models, and 14 MB with none |

`MessageTable` holds the models and the client keys. A model's parsed form hangs on a weak reference, so it lives exactly as long as a
route or the planner holds it, and needs no cache policy. Two snapshots are compared by skipping the subtrees that they share.
That serves every consumer, also one that skips revisions or gets a whole policy, so no consumer has a second path.

The indexes (by digest, by reserve, by key hash) are maintained on every node, although gateways do not read the first. A lazy index would be built on the
event loop at a failover.

A gateway creates a model's route and buffer account at its first use, and drops idle ones once it has 1,024. `/metrics` moves the counts since the
previous scrape either to the model's own series or to `(other)`. Subtracting the listed models from a total would have made that series fall whenever the list changes.

### Young collections

With 12,500 models under traffic, a gateway's young collections took 16 to 26 ms, against 8 ms with 3,000. A profile put 68% of a pause in copying survivors and 26% in
scanning dirty cards. The age table showed why: the routes and tenants that each second adds were copied until they filled half of the survivor space.

| One gateway with 3,000 models, the last 20 collections of one run each, on a machine short of CPUs | Survivors | CPU time of a pause | Growth of the old generation |
|---|---|---|---|
| The default, up to 15 copies | 3.8 MB | 15 ms | 0.07 MB/s |
| `MaxTenuringThreshold=1` | 1.3 MB | 8 ms | 0.14 MB/s |

The option would bring a full collection about twice as often, whose pause was not measured. `gateway.options` does not set it.

## A gateway's disk

| Option | Verdict |
|---|---|
| Append differences to the policy file | Not built. A file is trusted by its inode, which changes with each revision. An older copy written over the same inode would pass, and a torn tail could not be told from a damaged one |
| **Replace one small file with the whole difference from a base file** | **Chosen.** The crash protocol is unchanged. The base is renewed in the background once the differences have cost as many bytes as it has |

A policy of up to 256 KiB is stored whole, as by 0.4.0. That release reads a difference as an empty policy that is not resumable.

## Sending

Every controller and gateway keeps its last 2,048 revisions, which share their trees, so a new leader sends differences too. An update of over 256 models
is encoded, parsed and compared off the event loops. It travels as a payload, which heartbeats overtake.

**A mistake.** At 100 changes a second, gateways' heaps jumped from 75 to 160 MB, with pauses of 60 ms. A gateway that lagged by one heartbeat asked a peer,
which had skipped that revision and answered with the whole policy. A peer now sends a large update only to a gateway without a leader.

A worker's excerpt named all of its models, in every assignment and every revision. It now names the changed and the assigned ones. A worker that lacks the base says so in its
report, and gets a whole one.

Keys and tenants are left out of an update that does not change them. 0.4.0 expects all keys in each update, so its gateways still get them, and so do
the log and a gateway's peers while the pool is within that release's limits.

**A mistake.** At first every pool of up to 1,000 keys repeated them. In `ledger-scale`, each of 24 generators creates a key that names 500 models, which
makes about 160 kB of keys. The leader's output rose from 5 to 38 MB/s when the changes began, which is what repeating them to 24 gateways and two followers accounts for.

## Committing

| Option | Verdict |
|---|---|
| Merge concurrent changes into one entry | Not built. A member of 0.4.0 could not read several history entries and requests in one |
| **Decide each change on the state that its predecessors will leave, and append at once** | **Chosen.** No format changes, each change keeps its own revision, and Ratis shares the round trips and syncs |

A change that reads the planner (a reserve, a drain) still runs alone. So does a large one, off the event loop, and in parts of 512 KiB if it exceeds a log entry.
The first `PUT` of 200,000 models cost the leader its term twice:

- The serial collector paused it for 2.8 s. Controllers now use G1, whose longest pause in that `PUT` was 0.23 s.
- Applying the entry took over 5 s, which the disk monitor took for a stalled disk.

Reading the code showed three more costs that grow with the rate of changes. A snapshot of the whole state was written every 256 entries; it now waits until it
shortens a restart. Each approval read all 50,000 revocations four times; a set of their digests now skips that. With a silent gateway, each report of another checked every waiting revision; the
check now stops at the first that is not fenced. None of the three was measured by itself.

## A model's revision

A hash of the entry would need no stored field, but scripts expect a revision to rise and to appear in `history`. So
`ModelPolicy.revision` is the pool's revision that last changed the model's entry. It is assigned in one place,
`Commands.createPolicyChange`, so that replacing the whole pool or restoring a backup also makes a stale writer fail. The
progress of a rollout does not change it. A model that 0.4.0 stored has none, and shows the revision at the
leader's election ([why](bugs/upgrade-loses-model-update.md)).

The guard against a slow request that reverts a later one was global. With independent writers it would have refused any change
that waited over 1 s for the store, so `ArrivalOrder` keeps it by model.

## The first step, at 4,000 models

The predecessor of `benchmarks/scale/catalog.py`, with 30 changes one after another, with three controllers and three gateways on two CPUs of a busy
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

## Measurements

`benchmarks/scale/catalog.py` runs three controllers, three gateways, two workers and the store on four CPUs of a busy machine, without inference
traffic. The models share 2,000 to 5,000 artifacts. Each figure is one run, and the final pool is compared with the acknowledged changes.

| | 50,000 models | 199,000 models |
|---|---|---|
| The whole pool in one `PUT` | 11.9 to 13.9 s | 24.6 to 26.2 s |
| 20 changes/s, p99 in the first 10 s | 904, 1,180, 1,224 ms | 1,372 ms |
| 20 changes/s, p99 in the next 10 s | 286, 290, 544 ms | 228 ms |
| 100 changes/s offered | 89 to 92/s, p99 2.7 s | 98/s, p99 1.2 s |
| 200 changes/s offered | 149/s, p99 3.8 s | 164/s, p99 2.8 s |
| From the leader's death to an acknowledged change | 3.4 s | 1.1 s |
| A gateway's restart | 7.6 s | 8.0 s |
| A controller's restart | 10.1 s | 15.6 s |
| The idle leader | 0.09 to 0.12 cores | 0.07 cores |
| `GET /v1/pool` | 16.5 MB in 0.65 s | 66 MB in 1.7 s |

The larger pool is no slower to change; the differences between the columns are within the machine's noise. The goal of 0.5 s at p99 is missed
while the JVMs are cold. It was also missed by `ledger-scale` on 142 hosts, with a zone's loss in the run: 387 ms at p50 and 13 s at p99.

## What still costs more with more models

- A gateway that is cut off from the leader, and lacks the base of a difference, gets the whole policy from a peer, on the request threads of both.
- A restarted gateway gets the whole policy from the leader, although its disk has nearly all of it.
- With up to 1,000 client keys and 20,000 models, each log entry and each update between gateways carries all keys.
- A page of a listing visits every name, off the event loop.
- With 200,000 models and a busy machine, `apply` took 53 s, `get` 112 s, and `diff` of that output 167 s. The stack of `get` showed the client's YAML library.
- A restarted controller reads its snapshot and log several times: 15.6 s with 199,000 models.
