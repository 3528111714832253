# The independent check of the promises

`bench` and the simulator were written together with the system, so they can share its misunderstandings. This check is
model-written, from the design, the public interface and `docs/`, before any of the implementation was read. It uses
only the command line, `cluster.json`, REST inference, `/metrics` and the admin API.

```sh
sudo benchmarks/promises/run.py /tmp/check --seed 1 --gateways 3   # about 5 minutes
benchmarks/promises/mutate.py /tmp/check                           # tests the checks on that history
```

## Promises and their checks

| Promise | The record must show |
|---|---|
| P1, one terminal reply | Every request has a reply unless its gateway's process ended. A result has the right id and the SHA-256 that its digest implies. Any other reply has the documented status, headers and message. |
| P1, by the deadline | A gateway that is running, even a partitioned one, replies within the model's deadline plus 100 ms. |
| P2 | The critical model's p99 over all offered requests is at most 180 ms in a 12x bulk surge, while one of ten workers is killed, paused or isolated. |
| P3, and the quota bound | No interval admits more than `rate × T + burst`, for any of 18 models, through all faults and quota changes. Refusals have a p99 below 100 ms. |
| P4, durability | No read on any controller misses a change that was acknowledged or read before it began. A counter in the pool changes twice a second. |
| P4, propagation | Each worker's own `/metrics` shows a revision within 5 s, also while it reaches only gateways. |
| P5 | No request sent after a revocation's acknowledgement gets a result from that digest before its next approval begins. |
| P6 | A reserve lacks at most one ready replica for each worker with a fault in the last 10 s. The 19 models compete for 30 residents. |
| P7 | Without controllers and store, gateways without a fault keep their lease and answer 99% of two reserved models' requests. The same holds during rollouts, disk losses, and after recovery. |
| Failover | A gateway gives no critical request a 429 in the 2 s after its recovery. |
| Recovery | Every node becomes ready again from its `command`, and every change is acknowledged in the end. |

## Method

Ten workers with four slots, three controllers and a store run in network namespaces, with synthetic models in `wait`
mode. Open-loop Poisson load is about 290 requests/s; one gateway gets twice the share of the others. Partitions are
blackhole routes between nodes, so clients still reach a stale gateway. The phases are:

1. The surge, with worker faults.
2. Revocations of the serving digest while a gateway is paused, isolated with five workers, or cut from the controllers with all workers.
3. A rollout of the critical model to an unloadable and then a good digest; SIGTERM to workers; killed and stopped model processes.
4. All controllers and the store killed; meanwhile one gateway killed, then one paused.
5. The leader restarted with an old and an empty disk, alone and together with all others, and while only it and a paused follower hold the newest changes.
6. 60 s of random faults on a gateway, a controller and a worker at once, with rollouts, revocations and quota changes.

`mutate.py` adds ten violations to a passing history, one at a time. All ten were detected on run 2's.

Not covered: gRPC and the Java client under faults, TLS, real artifact sizes, `burn` mode, and CPU isolation. P6 is
judged from the leader's status and says nothing about reserved slot time, except through P2.

## Runs

The 32-core machine was shared with other work (peak load average 28 to 1,481), and the runs had a raised scheduling
weight. The generator's own p99 delay was at most 5 ms. Run 1 lacked phase 3. Every run is listed.

| Run | Commit | Seed, gateways | Requests | Node faults | Changes | Revocations | P2 p99 | Longest P4 lag | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 1 | f533eb8 | 1, 3 | 67,143 | 62 | 315 | 11 | 34 ms | 0.58 s | All hold |
| 2 | d78c11c | 2, 4 | 79,827 | 64 | 377 | 10 | 45 ms | 0.58 s | All hold |
| 3 | 6609473 | 3, 5 | 77,183 | 68 | 372 | 12 | 42 ms | 0.53 s | P7 fails: 98.3% (finding 1) |
| 4 | e81625f | 3, 5 | 73,773 | 70 | 382 | 13 | 35 ms | 0.51 s | All hold, but see below |
| 5 | d339869 | 3, 5 | 93,555 | 69 | 472 | 12 | 41 ms | 0.52 s | P1 to P7 hold; the new failover check fails |
| 6 | 8ee6b4b | 3, 5 | 75,241 | 64 | 363 | 11 | 37 ms | 0.53 s | All hold |
| 7 | a73f45f | 1, 3 | 76,537 | 66 | 397 | 13 | 42 ms | 0.56 s | All hold |
| 8 | f66c5a4 | 2, 4 | 75,053 | 66 | 376 | 12 | 39 ms | 0.52 s | All hold |

In runs 5 to 8, every request that P7 judges got a result. The failover check was added with the fix for finding 3, by its
author; `mutate.py` has an eleventh violation for it, and all eleven were detected on run 6's history.

Run 4 repeats run 3's options after the fixes below. Its P7 verdict does not clear finding 1, which was open then and
which depends on timing: the same refusals, 33 to 37 each time, followed three gateway faults in phases that P7 does not
judge.

Besides these, the interface was tried with one-off scripts on default and odd-sized clusters: every command in the
runbook, round trips, `If-Match`, the three flags, about 40 bad pools, files and options, restarts of each role without
its `data_dir`, a loss of all controllers' disks, and `up` and `down` on running and paused clusters. `demo` was not run.

## Findings

| | Finding | State |
|---|---|---|
| 1 | Pausing a standard model's quota aggregator refused all of its requests on the other gateways for 0.9 s with `QUOTA_EXCEEDED`, at 22% of its quota. A share is lent whole as soon as it is a quarter short, which light Poisson traffic causes, and the bound forbids using it before the loan has expired. | Fixed by partial loans (`quota-partial-loans.md`) |
| 2 | A forced restore after the loss of every controller's disk approves again a digest that was revoked after the backup, without `--reapprove`, although the running gateways know the newer policy. | Open; `docs/controllers.md` states it |
| 3 | After a partition heals, a gateway has its lease about 0.4 s before its worker links. It then refuses critical requests with 429, on which clients do not fail over. So does an isolated gateway until its lease expires. | Fixed (`gateway-recovery.md`) |
| 4 | Requests for a model that cannot load (no live worker, no leader, an unloadable artifact) often wait for their whole deadline instead of being refused. | Open |
| 5 | A critical model's `MODEL_LOADING` message can name a load time below the deadline. The real cause is that critical requests never wait for a load. | Open |
| 6 | A request that was running when its model's last digest was revoked ended after 10 s with `DEADLINE`, not with `DIGEST_REVOKED`. | Fixed, with a test |
| 7 | `push` refused controller addresses and a token file without `--store`. | Fixed by `GET /v1/store`, with a test |
| 8 | Emptying `approved_digests` in the output of `get` was refused because of the `active_digest` that `get` adds. | Fixed, with a test |
| 9 | Controllers that had lost every disk advised only `bootstrap`, which creates a cluster that the running nodes refuse. A worker's second scrape logged a warning. | Fixed |
| 10 | A starting gateway without a policy cannot send `modelpool-fallback`. The check has allowed that from its first run. | Now in `docs/outcomes.md` |

## Review of changes to the other checkers

- The rules in `bench.check` and the scenario files are unchanged since the tag `baseline`. The reports became stricter:
  a goal without requests is missed, and an unfinished restart is an error.
- The simulator's P6 check exempts an eviction that leaves a ready replica of the same model on the same worker. That
  applies only when the reserve was already short, and the number of workers with a replica stays the same. It is sound.
- Its second correction forgot a worker's evictions as soon as the worker reconnected. Until the next report, replicas
  that were really evicted counted as ready, which was less strict. It now forgets them only with that report; 3,000
  seeds pass.
- A second review found that change stricter about the remaining replicas, but not in every case. Until the report, a
  replica that a lost assignment had unpinned or evicted no longer counted as pinned. The report also erased the
  assignments sent on the new link before it, and the planner does send those (1 of 10,000 seeds). The checker now keeps
  the two kinds apart, and takes the stricter reading of each.
