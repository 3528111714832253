# The independent check of the promises

`bench` and the simulator were written together with the system, so they can share its misunderstandings. This check is
model-written, from the design, the public interface and `docs/`, before any of the implementation was read. It uses
only the command line, `cluster.json`, REST inference, `/metrics` and the admin API.

```sh
sudo apt-get install python3-h2
sudo benchmarks/promises/run.py /tmp/check --seed 21 --gateways 6   # about 7 minutes
benchmarks/promises/mutate.py /tmp/check                            # tests the checks on that history
sudo benchmarks/promises/upgrade.py /tmp/upgrade OLD_INSTALLATION   # about 4 minutes
sudo benchmarks/promises/leaves.py /tmp/leaves                      # about 2 minutes
sudo benchmarks/promises/deployed.py /tmp/deployed                  # about 3 minutes; needs tritonclient, onnx, Pillow
sudo benchmarks/promises/features.py /tmp/features                  # about 7 minutes; needs onnx
sudo benchmarks/promises/cache_files.py /tmp/cache                  # about 2 minutes; with --paused, 6
```

[Release 0.5.0](#release-050) has the newest runs and findings.

On 3cd8fd3, P1 to P7 held in all three runs (28 to 30), and in a rolling upgrade from a837f8f. Run 28 failed the check of failover
(finding 20). On 439d0c4, with its fix, every check passed in both runs (31 and 32).
On 1a4ca3c, every check passed in both runs (33 and 34), but a review found three regressions in virtual time (findings 22 to 24).
On c3a1178, those are fixed and every check passed in both runs (35 and 36). Findings 25 and 26 are small costs of its hedging.
No gateway has been ejected since run 23, so the runs do not exercise the fix of finding 14. Three minor defects of
transfers were found by reading (findings 17, 19 and 21).

## Promises and their checks

| Promise | The record must show |
|---|---|
| P1, one terminal reply | Every request has a reply unless its gateway's process ended. A result has the right id and the SHA-256 that its digest implies. Any other reply has the documented status, headers and message. |
| P1, by the deadline | A gateway that is running, even a partitioned one, replies within the model's deadline plus 100 ms. |
| P2 | The critical model's p99 over all offered requests is at most 180 ms in a 12x bulk surge, while one worker is killed, paused or isolated. |
| P3, and the quota bound | No interval admits more than `rate × T + burst`, for any of 19 models, through all faults and quota changes. Refusals have a p99 below 100 ms. |
| P4, durability | No read on any controller misses a change that was acknowledged or read before it began. A counter in the pool changes twice a second. |
| P4, propagation | Each worker's own `/metrics` shows a revision within 5 s, also while it reaches only gateways. |
| P5 | No request sent after a revocation's acknowledgement gets a result from that digest before its next approval begins. |
| P6 | A reserve lacks at most one ready replica for each worker with a fault in the last 10 s. With ten workers, 20 models compete for 30 residents. |
| P7 | Without controllers and store, gateways without a fault keep their lease and answer 99% of two reserved models' requests. The same holds during gateway faults, rollouts, disk losses, a forced restore, and after recovery. |
| Failover | A gateway gives no critical request a 429 in the 2 s after its recovery. |
| Readiness | A gateway without a fault is ready in the surge and in the phases of P7, and answers `/v2/health/preferred` with 200 or 503. |
| Preference | At most a quarter of the gateways, or one of three, are ejected for 3 s together. One that stays unready is not preferred. |
| Quota loans | From a gateway's fault until 2 s after it, no other gateway answers `QUOTA_EXCEEDED` for two models at about 20% of their quotas. |
| Flood | At 2,000 requests/s over a quota of 5 or 20, the first second's refusals have a p99 below 100 ms, and the critical model keeps P2. |
| Loss of the leader | After 30 link resets, and a kill, pause, isolation and SIGTERM of the leader: no worker is lost, no reserved replica is loaded, and no critical request is late. |
| Warm-up | A gateway's extra listeners are on loopback, and are closed 62 s after it is ready. Its own ports show no model or metric of the warm-up. |
| Forced restore | It refuses a backup with a digest that was revoked since. With `--keep-models`, it yields the newest models and keys. |
| Recovery | Every node becomes ready again from its `command`, and every change is acknowledged in the end. |

## Method

Workers with four slots, three controllers and a store run in network namespaces, with synthetic models in `wait`
mode. Open-loop Poisson load is about 310 requests/s, half over HTTP/1.1 and half over HTTP/2; one gateway gets twice the
share of the others. Partitions are blackhole routes between nodes, so clients still reach a stale gateway. With 56 workers,
one model has 48 replicas, more than the 32 that a gateway always uses. The phases are:

1. The surge, with worker faults.
2. Each gateway in turn paused and killed.
3. Revocations of the serving digest while a gateway is paused, isolated with five workers, or cut from the controllers with all workers.
4. A rollout of the critical model to an unloadable and then a good digest; SIGTERM to workers; killed and stopped model processes.
5. All controllers and the store killed; meanwhile one gateway killed, then one paused.
6. The leader restarted with an old and an empty disk, alone and together with all others, and while only it and a paused follower hold the newest changes.
7. 60 s of random faults on a gateway, a controller and a worker at once, with rollouts, revocations and quota changes.
8. A backup, the revocation of a digest and a key, the loss of every controller's disk, and a forced restore.
9. The flood, and then the faults of the leader (from run 27).

`mutate.py` adds nineteen violations to a history, one at a time. All were detected on run 27's.

Not covered: gRPC and the Java client under faults, TLS, real artifact sizes, `burn` mode, CPU isolation, a gateway that is short of
CPU time, prefetching, floods and leader losses at the scale of the dense tier, and the limit on a resumed gateway's backlog. P6 is
judged from the leader's status and says nothing about reserved slot time, except through P2. A request without a reply is
excused during SIGTERM too, so draining is not checked. Excerpts are checked through each worker's revision and P5, and
subsets only through the replies.

## Runs

The 32-core machine was shared with other work, and runs 1 to 15 and 24 to 26 had a raised scheduling weight. Every run is listed.

| Run | Commit | Seed | Gateways, workers | Requests | Node faults | Changes | Revocations | P2 p99 | Longest P4 lag | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | f533eb8 | 1 | 3, 10 | 67,143 | 62 | 315 | 11 | 34 ms | 0.58 s | All hold |
| 2 | d78c11c | 2 | 4, 10 | 79,827 | 64 | 377 | 10 | 45 ms | 0.58 s | All hold |
| 3 | 6609473 | 3 | 5, 10 | 77,183 | 68 | 372 | 12 | 42 ms | 0.53 s | P7 fails: 98.3% (finding 1) |
| 4 | e81625f | 3 | 5, 10 | 73,773 | 70 | 382 | 13 | 35 ms | 0.51 s | All hold, but finding 1 recurs in phases that P7 does not judge |
| 5 | d339869 | 3 | 5, 10 | 93,555 | 69 | 472 | 12 | 41 ms | 0.52 s | Failover fails (finding 3) |
| 6 | 8ee6b4b | 3 | 5, 10 | 75,241 | 64 | 363 | 11 | 37 ms | 0.53 s | All hold |
| 7 | a73f45f | 1 | 3, 10 | 76,537 | 66 | 397 | 13 | 42 ms | 0.56 s | All hold |
| 8 | f66c5a4 | 2 | 4, 10 | 75,053 | 66 | 376 | 12 | 39 ms | 0.52 s | All hold |
| 9 | 6296c58 | 11 | 6, 10 | 119,864 | 79 | 534 | 13 | 48 ms | 0.70 s | Quota loans fail: 1 refusal (finding 13). 4 late replies |
| 10 | 6296c58 | 13 | 8, 56 | 127,585 | 131 | 575 | 12 | 51 ms | 0.86 s | Quota loans fail: 6 refusals (finding 13). 7 late replies |
| 11 | 8661dc6 | 21 | 6, 10 | 107,662 | 84 | 520 | 14 | 39 ms | 0.67 s | All hold |
| 12 | 8661dc6 | 22 | 8, 56 | 117,284 | 132 | 570 | 14 | 37 ms | 0.89 s | All hold |
| 13 | 8661dc6 | 23 | 3, 10 | 98,047 | 79 | 446 | 13 | 36 ms | 0.58 s | Quota loans fail: 33 refusals (finding 12) |
| 14 | c939ed0 | 23 | 3, 10 | 98,597 | 79 | 444 | 13 | 39 ms | 0.54 s | Quota loans fail: 38 refusals (finding 12) |
| 15 | c939ed0 | 24 | 6, 10 | 115,378 | 85 | 552 | 13 | 39 ms | 0.77 s | Quota loans fail: 1 refusal (finding 13) |
| 16 | eb68ce1 | 23 | 3, 10 | 113,571 | 79 | 476 | 13 | 38 ms | 0.50 s | 11 late replies |
| 17 | eb68ce1 | 24 | 6, 10 | 118,415 | 83 | 548 | 15 | 39 ms | 0.69 s | All hold |
| 18 | eb68ce1 | 25 | 4, 10 | 117,584 | 80 | 530 | 15 | 38 ms | 0.52 s | All hold |
| 19 | eb68ce1 | 26 | 8, 10 | 127,061 | 89 | 600 | 15 | 39 ms | 0.87 s | 69 late replies |
| 20 | 366c30f | 23 | 3, 10 | 116,236 | 72 | 461 | 11 | 110 ms | 0.57 s | 131 late replies |
| 21 | 366c30f | 24 | 6, 10 | 137,288 | 84 | 559 | 12 | 104 ms | 0.70 s | P7 fails: 93.9% (finding 14). 230 late replies |
| 22 | 366c30f | 26 | 8, 10 | 141,008 | 86 | 593 | 13 | 160 ms | 0.76 s | 19 late replies |
| 23 | 366c30f | 27 | 5, 10 | 127,731 | 76 | 509 | 11 | 166 ms | 0.68 s | 14 late replies |
| 24 | 6c6f393 | 23 | 3, 10 | 99,464 | 79 | 451 | 13 | 40 ms | 0.52 s | All hold |
| 25 | 6c6f393 | 24 | 6, 10 | 117,821 | 85 | 533 | 12 | 42 ms | 0.71 s | All hold |
| 26 | 6c6f393 | 31 | 8, 56 | 118,540 | 134 | 575 | 16 | 39 ms | 0.85 s | All hold |
| 27 | 555bf92 | 40 | 3, 10 | 129,075 | 86 | 542 | 13 | 36 ms | 0.52 s | All hold |
| 28 | 3cd8fd3 | 41 | 4, 10 | 134,330 | 85 | 585 | 13 | 37 ms | 0.53 s | Failover fails: 2 refusals (finding 20) |
| 29 | 3cd8fd3 | 42 | 3, 10 | 129,304 | 80 | 547 | 15 | 37 ms | 0.48 s | All hold |
| 30 | 3cd8fd3 | 43 | 5, 10 | 135,979 | 83 | 589 | 14 | 38 ms | 0.60 s | All hold |
| 31 | 439d0c4 | 41 | 4, 10 | 132,415 | 85 | 576 | 14 | 39 ms | 0.55 s | All hold |
| 32 | 439d0c4 | 44 | 3, 10 | 127,451 | 84 | 562 | 16 | 35 ms | 0.57 s | All hold |
| 33 | 1a4ca3c | 45 | 3, 10 | 132,740 | 83 | 568 | 14 | 40 ms | 0.54 s | All hold |
| 34 | 1a4ca3c | 46 | 5, 10 | 139,423 | 85 | 610 | 14 | 37 ms | 0.72 s | All hold |
| 35 | c3a1178 | 47 | 3, 10 | 131,107 | 84 | 546 | 13 | 38 ms | 0.53 s | All hold |
| 36 | c3a1178 | 48 | 5, 10 | 136,124 | 82 | 573 | 12 | 36 ms | 0.62 s | All hold |

Runs 1 to 8 had neither phases 2 and 8, nor HTTP/2, nor the check of quota loans; run 1 also lacked phase 4. The failover
check came with run 5. The check of quota loans first judged only phase 2, which runs 10 and 13 passed. Their records showed
refusals in phase 7, so it now judges the whole run, and the table has those verdicts.

The late replies of runs 9 and 10 were up to 0.15 s past the deadline, mostly from several gateways in the same
millisecond, and each time the generator itself had stalled for 0.2 to 0.3 s. Python's garbage collector is the likely cause: with it
off and the limit unchanged, no reply of runs 11 to 13 was more than 5 ms late. The machine was also less busy then (load
average 35 against 91).

The late replies of runs 16 to 23 fail the check of P1's deadlines, by up to 1.4 s. The load average was about 90 on 32 cores. In runs 16, 19,
20 and 23, the generator itself was at least 0.3 s behind its schedule around every late reply. In runs 21 and 22 it was up to 3.0 and 0.9 s behind, but
not around every one. Three of the four clusters on 366c30f had late replies in the same seconds. These runs therefore say nothing about deadlines.
They ran four at a time, and all passed the check of quota loans.

Runs 24 and 25 ran together, at a load average of up to 28 and a steal time of 0.7% (7.5% in the worst 5 s). Run 26 ran beside the
upgrade, at up to 16 and 0.3% (1.7%). No reply was more than 22 ms past its deadline. The checks of readiness and preference came with run 24.

Runs 27 to 32 ran one at a time on 10 CPUs. The flood's first second had a refusal p99 of 6 to 15 ms, and the warm-up's listeners were
open for up to 53 s after readiness. Runs 33 to 36 ran one at a time on 16 CPUs, at a load average of up to 13, 26, 26 and 20.

`leaves.py` spreads 128 MiB from 6 to 16 workers at 20 MB/s, four of them leaves. It passed its one run, on 4314282. The leaves were
ready after 7.8 s and uploaded nothing. With four peers paused and one killed, they took 15.6 s and uploaded 1 MiB; with the leader killed
and two peers paused, 7.9 s and nothing.

Under TLS, 90 resets of a worker's link to the leader lost no worker, on a837f8f or on 4314282 (three idle clusters each, alternating). The median
reconnection fell from 81 to 55 ms. The longest took 103 and 100 ms, so neither version has a margin below the leader's timeout of 100 ms.
`modelpool train` succeeded on 555bf92.

Besides these, the interface was tried with one-off scripts on default and odd-sized clusters: every command in the
runbook, round trips, `If-Match`, the three flags, about 40 bad pools, files and options, restarts of each role without
its `data_dir`, a loss of all controllers' disks, and `up` and `down` on running and paused clusters. `demo` was not run.

## Upgrades

`upgrade.py` creates a cluster (3 gateways, 10 workers) with the old installation, stores keys, tokens, artifacts, revocations
and a backup, and replaces one node at a time under load. It makes 12 revocations and quota changes meanwhile, four of them
while the workers reach only gateways. Then it compares the stored data, and restores the old backup as an ordinary change and
by force onto empty disks. The old commit is 54bf53e in the first four runs, and a837f8f in the last two.

| New commit | Seed | Order after the store and the controllers | Requests | Longest P4 lag | Verdict |
|---|---|---|---|---|---|
| 6296c58 | 12 | Workers, gateways | 57,135 | 6.4 s, the whole partition | P4 fails (finding 11) |
| 6296c58 | 12 | Gateways, workers | 52,812 | 6.1 s, the whole partition | P4 fails (finding 11) |
| 8661dc6 | 14 | Workers, gateways | 50,412 | 0.55 s | All hold |
| 6c6f393 | 32 | Workers, gateways | 50,596 | 0.54 s | All hold |
| 4314282 | 44 | Reversed: gateways, workers, controllers, store | 49,173 | 0.53 s | All hold |
| 3cd8fd3 | 45 | Workers, gateways | 49,843 | 0.55 s | All hold |

In all six, P1, P3, P5 and P6 held, and every critical request to a running gateway got a result. The first run also reported two
errors of the check itself. It took the counter that its own restore had lowered for a stale read, and it expected the
revocation of a digest that it had approved again. The check now compares a revocation that stays.

## Findings

| | Finding | State |
|---|---|---|
| 1 | Pausing a standard model's quota aggregator refused all of its requests on the other gateways for 0.9 s with `QUOTA_EXCEEDED`, at 22% of its quota. A share is lent whole as soon as it is a quarter short, which light Poisson traffic causes, and the bound forbids using it before the loan has expired. | Fixed by partial loans (`quota-partial-loans.md`) |
| 2 | A forced restore after the loss of every controller's disk approves again a digest that was revoked after the backup, without `--reapprove`, although the running gateways know the newer policy. | Fixed (`admin-safety.md`); phase 8 checks it |
| 3 | After a partition heals, a gateway has its lease about 0.4 s before its worker links. It then refuses critical requests with 429, on which clients do not fail over. So does an isolated gateway until its lease expires. | Fixed (`gateway-recovery.md`) |
| 4 | Requests for a model that cannot load (no live worker, no leader, an unloadable artifact) often wait for their whole deadline instead of being refused. | Not checked again; `docs/placement.md` describes the present behaviour |
| 5 | A critical model's `MODEL_LOADING` message can name a load time below the deadline. The real cause is that critical requests never wait for a load. | Not checked again; `docs/placement.md` describes the present behaviour |
| 6 | A request that was running when its model's last digest was revoked ended after 10 s with `DEADLINE`, not with `DIGEST_REVOKED`. | Fixed, with a test |
| 7 | `push` refused controller addresses and a token file without `--store`. | Fixed by `GET /v1/store`, with a test |
| 8 | Emptying `approved_digests` in the output of `get` was refused because of the `active_digest` that `get` adds. | Fixed, with a test |
| 9 | Controllers that had lost every disk advised only `bootstrap`, which creates a cluster that the running nodes refuse. A worker's second scrape logged a warning. | Fixed |
| 10 | A starting gateway without a policy cannot send `modelpool-fallback`. The check has allowed that from its first run. | Now in `docs/outcomes.md` |
| 11 | Excerpts replaced the message with which gateways relay the policy, at the same wire version. During an upgrade, a worker that reached only gateways of the other version got no policy. | Fixed in 8661dc6 for new workers. New gateways still cannot relay to old workers, so workers must be upgraded before gateways |
| 12 | One of three gateways was killed 1.2 s after another had become ready from a restart. For 0.9 s, both survivors refused all 33 requests of two reserved standard models at about 20% of their quotas. The killed gateway had resumed from a pause 9.3 s earlier, and its backlog had kept whole shares lent (`quota-partial-loans.md`). Run 14 repeated that sequence on c939ed0 without a refusal. But in its phase 3, a gateway was isolated 6.0 s after another had resumed from a pause of 6.2 s, and the two connected gateways refused 38 requests of one of those models in 0.8 s. That fits the case that c939ed0 leaves, in which the resumed gateway is not the aggregator; the aggregator was not identified. | Fixed in eb68ce1 (`quota-pause-backlog.md`). Critical models were unaffected |
| 13 | The same models got single refusals on other gateways, 0.1 to 0.7 s after a paused gateway resumed: 1 of 10,200 and 6 of 11,543 requests around gateway faults. Run 15 had 1 of 9,756, in phase 3, 0.25 s after a gateway resumed from a pause of 6.2 s. | Fixed in eb68ce1 (`quota-pause-backlog.md`) |
| 14 | While the whole machine was short of CPU time, the gateway with twice the traffic ejected itself at a lag of 30 ms. For 36 s it answered all 696 critical requests with `POLICY_STALE`, also while it served a model of 10 ms in a median of 18 ms. The check's clients do not fail over. | Seen on 366c30f. Fixed: an ejected gateway refuses nothing (`slow-gateway.md`). Confirmed at 758b3c5b: a gateway that was stopped for 35 of every 55 ms gave all 6,690 critical requests a result in 33 s of ejection |
| 15 | The lock files of `StartPermits` had predictable names in the shared temporary directory, and were readable by all. A read lock on one blocked a process's first request for a permit, which costs each worker's start its timeout of 10 s. With a FIFO in its place, 40 of 40 requests blocked and leaked a thread each. | Fixed in 1e3112c. With a directory that is foreign, open to others or a symbolic link, none of 40 blocks |
| 16 | A start that meets a permit which its own process holds or waits for proceeds without one: 39 of 40 while all permits were taken. | Accepted; the class comment says so |
| 17 | `Fetch.raisePriority` changes only the worker's own order. A critical load that joins a running prefetch keeps the priority `bulk` at the tracker and its current peers, so it can wait 2 s for a store permit, and behind other uploads. | Fixed in e2179a2, never reproduced on real processes: `PeerTransferTest.loadThatJoinsAPrefetchLeavesItsSlowSource` and `TrackerTest.loadThatJoinsAPrefetchDependsOnNoPrefetch` |
| 18 | A running prefetch counts as in use in the cache and cannot be cancelled. With a nearly full `--cache-size`, a pinned load can fail until it ends, which takes up to 120 s if it stalls. It never evicts a replica's file. | Reproduced and fixed after the runs: such a load cancels the prefetches (`ArtifactCacheTest`) |
| 19 | A worker does not compare a prefetch with its policy, and a revocation does not cancel one. P5 holds, because a load checks the approval and verifies the file again. | Open; not reproduced |
| 20 | A gateway was isolated for 1.96 s, too briefly for its worker links to close. 9 and 22 ms after the partition healed, it refused two critical requests with 429 (`NO_CAPACITY`, "all busy"); results resumed after 52 ms. `GatewayCoordinator.isImpaired` ends with the first message from a peer, probably while the workers' replies still wait for TCP's retransmission. Only closed links keep a gateway impaired for 1 s more. | Fixed in fafbe8f; its test in `GatewayPoolTest` fails without the fix. Run 31 repeated the isolation of 1.96 s without a refusal, but its first critical request came 59 ms after the partition healed, so it may have missed the interval. Run 32 had no isolation that short. Confirmed at 758b3c5b, with a critical request every 5 ms: the 5 s after each of 12 isolations of 0.6 to 1.9 s had 11,754 results, 245 `POLICY_STALE`, which clients fail over, and no 429 |
| 21 | A new leader registers a running leaf as an ordinary member and sends it no reply. The fetch keeps its window of four chunks, but can be given to others as a source. | Open; not reproduced |
| 22 | `Attempt.computeTimeoutLimit` hedges large inputs that are on time, and those hedges cannot win. With 40 slots, 4 of them paused, and 650 requests/s of which 15% take 120 ms and the rest 30 ms, 6% are hedged. 1.5 to 1.8% of the admitted requests miss the deadline of 180 ms, against 0.3 to 0.5% on f47c951 or without the limit (seeds 1 to 3). That breaks P2, although `modelpool plan` asks for only 36 slots. With the 32 survivors of that plan, f47c951 also misses 1.2 to 1.4%, and 1a4ca3c 2.6 to 3.3%. | Fixed in c3a1178 (`hedging.md`). All 12 cases of the reproduction equal f47c951's, without hedges. The 32 survivors still miss 1.2 to 1.4%, so the plan is too small for this mix in both versions |
| 23 | An attempt that loses to its hedge is no sample, so a canary that is over twice as slow as the old digest stays hedged. Beside 40 replicas of 30 ms, two of 70 ms delivered 1 to 7 results of about 82 executions in 3 s, against 55 to 60 on f47c951. A rollout counts their failures but not their lost results: with 3% failures, the gateways' reports met its condition for a halt in 26 of 50 seeds, against 11. | Fixed in c3a1178: 55 to 60 results, and the condition in 11 of 50 seeds. Measured in virtual time, without the planner |
| 24 | While two gateways are cut off from each other but reach the rest, both can aggregate and wait for a lender of the other, and `updatePressure` then never relaxes. 150 s after a burst, at a tenth of the quota, loans remained in 23 of 400 seeds, against none on f47c951. No request was refused, even when one of the two paused. In the 8 such cases of another sweep, the loans ended within 40 s of the partition's end. | Fixed in 93ba802 (`quota-partial-loans.md`): loans remain in none of the 400 seeds |
| 25 | With finding 22's inputs and paused workers, a very noisy network costs more deadlines than on f47c951. With 20% of the messages late by 20 ms on average and 550 requests/s, 14% are hedged and 1.04% miss, against 0.3% and 0.79%. With 5% late and 650 requests/s, 0.84% miss against 0.70% (means of 12 seeds). Without the limit in `ModelRoute.getReplyTimeoutNanos`, 0.91% and 0.71% miss. With a constant service time, the same noise has a p99 of 87 to 94 ms instead of 113 to 118. | Open, a trade-off; reproduced in virtual time |
| 26 | `Replica.startProbe` sends nothing to a replica that has left its worker's table, but `Attempt.awaitResult` still waits for the reply. A long computation that is running there is therefore hedged: two executions instead of one, with the same result and latency. | Fixed in b915a1a: `UnlistedReplicaTest`, in virtual time |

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

From 54bf53e to 8661dc6, no fault test or checker became less strict:

- `bench.check` is unchanged, and `benchmarks/promises/` only gained checks.
- The last change above, in `PinnedReplicaChecker`, was reviewed separately. It counts no more replicas as remaining than before.
  It exempts one new case: a replica that an assignment on the new link has unpinned before the first report. That is the rule
  for every other assignment.
- `TerminalReplyTest` compares the relayed revision and the worker's model instead of the whole policy, because workers now
  hold excerpts. Its limits are the same.
- `Simulation` draws more random choices, so a seed names another run than before. It keeps its checks and adds one for light traffic.

From 8661dc6 to c939ed0, `QuotaLoanTest` only gained two tests, and no test became less strict. They were read, not run, for this review:

- The test of a pause's backlog is sound: it asserts that the resumed gateway is the aggregator, kills it, and requires requests
  and no refusal. It therefore does not cover another gateway as the aggregator.
- The test of a failure after a restart passed before the fix too, according to `quota-partial-loans.md`.
- The promise became narrower: P6 now also requires that the model has used less than half of its `burst` for 10 s.

From f9d8cd8 to 6c6f393, no test or checker became less strict. The tests were read, not run, for this review:

- `bench.check`, the existing scenarios and the simulator's checkers are unchanged. `month-end-no-faults` is new.
- `QuotaLoanTest.backlogOfAPausedGatewayDoesNotMakeTheOthersDependOnIt` now asserts that no gateway aggregates after the backlog, instead
  of that the resumed one does. Its traffic, fault and limit of no refusal are the same. By itself it no longer kills an aggregator.
  `QuotaFaultTest` does, with the same limit: it elects each gateway before the pause, for every choice of paused gateway and second fault.
  It does not assert that the elected gateway still aggregates at the second fault.
- The other changes add tests or adapt fixtures to new signatures and paths.
- P6 became wider, because earlier gateway faults and their backlogs no longer excuse refusals. In exchange, `docs/quotas.md` lets a resumed
  gateway refuse new non-critical requests with its backlog for 1 s. The check of quota loans has always excluded that gateway for that second.

Reading `StartPermits` and `PrefetchPlanner` gave findings 15 to 19. Reading `PagePrefaulter`, `SlowGatewayDetector`, `PreferenceProbe` and
`LeaderTerm.runWrite` gave none.

From a837f8f to 3cd8fd3, no test or checker became less strict. The tests were read, not run, for this review. `TrackerTest`'s property
has twice the tries and a new parameter for leaves; the other changes add tests or adapt signatures.

Reading `Tracker` gave finding 21. Reading `LeaderLink`, `OverloadDetector`, `TrainCommand` and the warm-up gave none. The warm-up has its own loop,
policy and quota managers; a timer reports readiness, and a shutdown does not wait for it. A worker that dials a silent leader again
now finds the new one up to 0.5 s later, which the comment on `Planner.DISCOVERY_NANOS` does not count.

From 3cd8fd3 to 439d0c4, no test or checker became less strict. Two tests are new; both pass, and both fail without their fixes.

A one-off simulator script restarted gateways during their forced removal, which the procedure forbids, with and without 439d0c4: 140 cases with
1 to 5 gateways. Registration never deadlocked: every gateway had a lease 20 s after all nodes were back. But a gateway that is declared stopped, and
that served after 1.2 s before, now waits in two cases. While a change of the gateways is unfenced, it waits 4.2 s, or longer if no blocking set is up.
While every controller is down, it does not serve even within a majority, which P7's assumptions at 439d0c4 do not mention. The other gateways keep their leases.

From f47c951 to 1a4ca3c, the tests of `core` and the simulator only gained cases. One-off scripts ran both versions in virtual time, and gave findings 22 to 24. Otherwise:

- Quotas: 10,000 new simulator seeds passed. So did 864 runs with stalls, lost messages or a cut between two gateways, at 50 to 200% of the quota. After
  each, an overload was admitted at 97.9% of the rate or more, as on f47c951, and every loan ended once the demand was low.
- Hedges: in 54 cases with slow replicas, large inputs or late messages, at most 18% of the requests were hedged, against 0.4% on f47c951. When every
  replica slowed from 30 to 45, 90 or 150 ms, the hedges had stopped 7 s later.
- The compilers' priority and the extension of a late timer were only read, because virtual time has neither.

From f47c951 to c3a1178, no existing test or checker lost or changed a line. The new tests were read, not run, for this review. The models of `run.py` have constant
service times, so one-off scripts checked the probes, and gave findings 25 and 26. Otherwise, in virtual time:

- Quotas: 3,000 new simulator seeds passed, and so did the 864 runs above.
- Hedges: 51 of the 54 cases above equal f47c951's. The other three have late messages (finding 25).
- Probes: in 31 cases with large inputs, stalls, late messages or deadlines from 20 ms to 5 s, there were at most 0.94 probes per request, and 0.01 with a constant
  service time. Every request had one reply. When a tenth of the model processes stopped repeatedly, 0.13 to 0.44% missed the deadline, against 0.50 to 0.66%.
- Ejections: stalls are detected more often. With 2% of the time in stalls of 40 ms, the gateways reported 93 to 179 ejections in 20 s, against 38 to 86.

A probe must also pass through a process whose CPUs are all busy. In one run of each version on real processes, two workers had two exclusive slots and two CPUs each.
Four closed-loop clients used a patched `burn` model, in which 15% of the inputs took 120 ms and the rest 30 ms. c3a1178 hedged 17 of about 2,200 requests in the first 25 s, against 11
with f47c951's routing. Neither hedged or ejected anything in the next 30 s (2,700 requests).

## Release 0.3.0

`deployed.py` is model-written from `docs/`, by an author of none of the implementation. Six workers with two slots and three gateways use TLS. tritonclient sends
120 requests/s with keys: three quarters through `modelpool proxy`, half over gRPC. Payloads are log-normal up to 8 MB. The bulk models (synthetic, ONNX and
`examples/process`) are preempted by a standard one, and 15% of their calls have a client timeout of at most 150 ms. Gateways and workers are each paused, killed,
isolated and terminated, and model processes are killed and stopped. A held canary is revoked while a gateway is paused; during a second one, the active digest
and a key are revoked while a gateway is isolated.

| Promise | The record must show |
|---|---|
| P1, right answers | Every result has its request's id and the hash, rotated matrix or mean color of its own input, through preemptions and cancellations. No attempt fails without a worker's fault or a partition. |
| P1, the proxy | Every call has a documented reply within the deadline plus 100 ms. |
| P2 | The critical p99 over all calls to the proxy, through every fault, is at most 180 ms. |
| P5, keys | No result from a revoked digest, for a revoked key, or for a model that the key does not name. No valid key is refused. |
| Canary | Its share of the results is within 12 points of 25%. |

Not covered: the Java client, `burn` mode, CPU isolation, the memory limit, certificate rotation, a canary that halts, and prefetching. The checks of keys, the canary
and right answers have no mutation in `mutate.py`; the check of keys did fail against 0.2.1, whose `--allow-anonymous` ignores a key.

### Runs

"Starved" runs shared 20 CPUs with builds and tests at a load average of up to 89. The others had 12 CPUs of their own for at most 5 minutes, so a one-off script
ran the phases of `run.py` in two halves: 1 to 5 with the flood, and 6 to 8 with the leader's faults. Every run is listed.

| Script | Commit | Seed | Requests | Generator's p99 delay | Critical p99 | Verdict |
|---|---|---|---|---|---|---|
| `run.py`, starved | 9c97c51 | 37 | 145,545 | 1,216 ms | 96 ms | P2 to P7 and the replies hold. 112 late replies, 11 critical 429s after a recovery, 1 refusal within the quota |
| `run.py`, first half | 9c97c51 | 38 | 68,898 | 2 ms | 37 ms | All hold |
| `run.py`, second half | 18a1ce4 | 38 | 59,231 | 2 ms | 35 ms | All hold |
| `deployed.py`, starved | 9c97c51 | 1 | 21,430 | 2,828 ms | 3,035 ms | No wrong result. P2 fails; 24 late replies. The check wrongly rejected an isolated gateway's `WORKER_LOST`, and now allows it |
| `deployed.py` | 9c97c51 | 2 | 17,677 | 7 ms | 67 ms | All hold; findings 27 to 29 |
| `run.py`, second half | 5bb3b42 | 39 | 59,295 | 3 ms | 38 ms | P6 fails in one sample (finding 31); the rest hold |
| `run.py`, first half | 4e4138b | 39 | 68,466 | 2 ms | 38 ms | All hold |
| `run.py`, the leader's faults alone | 4e4138b | 39 | 12,197 | 3 ms | 40 ms | The safety checks and the loss of the leader hold |
| `deployed.py` | 4e4138b | 3 | 17,744 | 4 ms | 56 ms | All hold; finding 27 costs 7 of 3,932 critical requests |

The starved runs' failures did not recur on CPUs of their own. That points to the machine, but the seeds differed.

`upgrade.py` now requires a result for every critical request to a gateway that is not being replaced, not for 99%. From 44d2798, in the order store, controllers, workers, gateways:

| New commit | Conditions | Critical requests with a result | Other checks |
|---|---|---|---|
| 9c97c51 | `upgrade.py` | 9,622 of 9,622 | All hold |
| 9c97c51 | One-off, starved: the load of `deployed.py` without the process runtime, with TLS, through the new proxy | 3,770 of 3,770, those for the gateway being replaced included | No wrong result. The generator was 1.6 s late, and the limits on latency fail |
| c48bfa6 | `upgrade.py` | 10,065 of 10,065 | All hold |

A one-off script on 18a1ce4 tried the proxy's limits with TLS: bodies from 0 bytes to just above 64 MiB, gzip, missing and unknown keys, two and all gateways paused,
all killed, and SIGTERM during calls. It gave finding 30.

### Findings

| | Finding | State |
|---|---|---|
| 27 | For its first 0.5 s, an isolated gateway answers critical requests with 504 or 429, and the proxy passes that on: 8 of 3,927 in two isolations. The guarantees said that it never answers 429. 0.2.1 has the same threshold. | Fixed (`gateway-selection.md`) |
| 28 | Until its lease ends, the same gateway gives reserved standard and bulk models `DEADLINE`, `WORKER_LOST` and then `MODEL_LOADING` (26 through the proxy). It answers pings, so the proxy keeps using it. `Refusals.createRefusal` fails over only for critical models. | Fixed (`gateway-selection.md`) |
| 29 | The proxy uses a resumed gateway at once, whose limit on its backlog refuses models at a fifth of their quota: 5 requests after two pauses. | Fixed (`gateway-selection.md`) |
| 30 | Twelve concurrent calls with 40 MB each way gave 2 results, 3 `NO_CAPACITY` and 7 `DEADLINE`: the proxy reserves no buffer for a result, so it discards computed ones. | Fixed (`proxy.md`) |
| 31 | One status sample lacked a reserved replica. It overlapped the scenario's own reset of that worker's link to the leader, which took 71 ms; a reconnected worker is not `live` until its first report, as in 0.2.1. No worker was lost, no reserved replica was loaded, and the model's requests had no failure. | An error of the check, which now exempts that worker alone for 100 ms after a reset. With a model's replicas removed from the 8 samples that overlapped resets, it reported all 8 |

### Review of the tests changed since 44d2798

Every hunk that removes a line from a test was read, except in the two comparisons and the benchmark, which assert nothing. These were weaker than the change of behaviour requires:

| Test | Weakening | Now |
|---|---|---|
| `QuotaAccuracyTest`, distant gateway | 3 to 3.9 points; it measures 3.41 | 3.5 |
| `QuotaLoanTest`, surges | 0.1 to 1 point; it measures at most 0.13 | 0.2 |
| `PlannerDemandTest`, loads in turn | 1 to 2 s; 93 of 100 loads have begun after 1 s | 1.25 s |
| `PlacementTest`, no room | The second request could get 504 any number of times | It must get 429 again |
| `ProcessWatchdogTest`, deleted | No test killed a replica whose requests never end | `ProcessRuntimeTest` does, for more than 8. The limit of 5 to 10 minutes, and that short stops do not add up, have no test |
| `WorkerFaultsTest`, oversized model | The refusal at `apply` is right, but the neighbour no longer meets a failing load | Left. `ModelProcessTest` covers that without a cluster; no system test reads the metric for `memory_exceeded` |
| `run.py --short` on up to 4 CPUs | After a failure of P6 on two cores, it disables the warm-up and the optimizing compiler | Left. The checks and the load are unchanged, but such a run does not test the default settings |

The rest follow from changed behaviour: the general quota limit of 1 point (0.67 is measured), the request without inputs (`check_onnx.py` now serves one), the subset's lower
bound (12 workers without idle rotation), early admissions, cancelled attempts, status codes, the client's avoidance of slow gateways, and the tests of deleted mechanisms.
`plannedReserveHoldsItsBudget` moved with all of its cases. The split of P3 and the handling of GOAWAY in `http2.py` excuse nothing new.

## The frozen commit of 0.3.0

Every run is on 80825f6, and is listed. Up to three ran at once, on 9 or 12 CPUs each, at a load average of up to 20. No run had a wrong answer, a lost change or a result from a revoked digest.

| Run | Seed | Record | Verdict |
|---|---|---|---|
| `run.py`, 3 gateways | 61 | 127,382 requests, 80 node faults, 563 changes, 16 revocations; P2 p99 37 ms; longest P4 lag 0.49 s | P1 to P7 hold. **Failover fails**: 8 refusals (finding 32). It was not repeated, and the check is unchanged |
| `deployed.py` | 62 | 17,762 requests, 326 preemptions before the first fault; 3,933 of 3,933 critical results through the proxy, p99 54 ms | All hold |
| `upgrade.py` from 44d2798 | 63 | 9,746 of 9,746 critical results at the gateways that were not being replaced; plaintext | All hold |
| `cache_files.py` | 64 | 36 cases, 1,440 results | All hold. Two earlier starts ended before any file was changed, because the script lacked `prune` and `reapprove` |
| `cache_files.py --paused` | 65 | 6 cases, 240 results | All hold; finding 34 |
| One-off: the proxy's buffers, and an isolation | | See below | Finding 33. An earlier start is void: the script shared a dictionary of headers that tritonclient changes |
| `demo` from the unpacked archive, outside the checkout | 1 | 10 workers; 6,053 of 6,053 receipts, p99 34.3 ms | P1 to P6 hold; P7 is not exercised. It misses two goals that it does not enforce there: worst second 72.7 ms (70), and 124.8 invoices/s (125.9) |

These promises are new since the previous section:

| Promise | The record shows |
|---|---|
| A model loads exactly the verified bytes | `cache_files.py` overwrites, truncates, replaces and deletes the cached file of a synthetic, an ONNX and a `process` artifact of 72 MiB, before, during and after a load. The new content is a valid artifact with other answers. All 12 changes during a load met a lease. Each of the 6 writers waited about 1 s, failed the load, and caused a new fetch |
| The same, after the kernel has ended the lease | With the worker paused, each writer proceeded after 45 s. Four loads failed with `fetch_failed` and one with `load_failed`; one was still verifying, and survived the `SIGBUS` of its truncated mapping. Every model then served the approved bytes |
| A program cannot read the worker's TLS key | The `process` artifact exits unless opening the key raises `PermissionError`. It served in all 14 cases, as root |
| A cut-off gateway marks its failures | In an isolation of 5 s, all 42 failures other than `POLICY_STALE` had `modelpool-degraded`, and 100 of 100 calls through the proxy had a result. In `run.py`, 1,557 of 1,558 marked replies came within 3 s of a fault of their gateway, and the other while another gateway was isolated |
| Results wait for the proxy's buffers | Twelve calls of 40 MB each way gave 5 results and 7 `NO_CAPACITY`, twice (finding 30 had 2 results). 67 results of 0.5 to 2.1 MB, around the stream's window, were right. Critical calls had 140 of 140 results, also beside six callers that read nothing. The buffered bytes returned to 0, also after 24 cancellations |

Not covered: XFS and Btrfs, a worker that is not root, the S3 credentials file, and the limits of the previous section. `cache_files.py` has no mutation.

### Findings

| | Finding | State |
|---|---|---|
| 32 | A gateway was isolated 1.36 s after it had become ready from a restart. From 0.19 to 0.47 s into the isolation it refused 8 critical requests with 429, all with `modelpool-degraded`, and from 0.52 s with 503. The check allows no 429 for 2 s after a recovery, even in a new fault. | Open. `docs/guarantees.md` promises 503 only after 0.5 s. It is the part of finding 27 that remains for clients that ignore the header |
| 33 | Of 16 concurrent results of 40 MB, 2 and 4 got `DEADLINE` within 5 s of a deadline of 10 s. Results that wait for the proxy fill the gateway's buffers for that connection, and the gateway discards the next ones. | Now in `docs/proxy.md` |
| 34 | A file that is truncated after the lease has ended can be reported as `load_failed`, which blames the artifact. The lease is checked only after a successful load. | Open, minor; the next load succeeded |
| 35 | The docs advised `CAP_IPC_LOCK` for containers. The image does not run as root and passes on only `CAP_SYS_NICE`, so its workers would still copy. Found by reading. | The advice is removed. The image and the manifests still do not raise the limit |
| 36 | Each call in progress may hold a window of 1 MiB of its result beyond the proxy's `--buffer-limit`, and one result per priority class its whole size. Found by reading. | Open, minor; new calls are refused meanwhile |

Reading the in-place load, `RequestRunner`, the HTTP/2 decoding of the gateway, and the routing changes gave no other finding. The changes of placement, quotas and the controller were not read.

### Review of the tests changed from 34a3302 to 80825f6

Every hunk that removes a line from a test was read, except in the benchmarks. Two tests had lost a case:

| Test | Weakening | Now |
|---|---|---|
| `HostTest` | It ran only through the proxy, so no test ran `host` with its default protocol | It runs both, and asserts the report's protocol. That adds a minute |
| `TrackerTest`, hand-over | It protects only members that do not read the store, and nothing tested the others | A new test protects all eight readers, which must keep feeding the swarm |

The rest are as strict. The leaf test's 136 leaves are still the exact capacity, because four store readers serve none. `ColdStartTest` and `PlannerDemandTest` have the same budget with half the CPUs.
`VerifiedImageTest` and `StartPermitTest` cover every case of the tests that they replace. `PauseAwareClockTest`, `ConnectionPlacementTest` and `EarlyAdmissionTest` assert the new behaviour exactly,
`ArchitectureTest` lost its exemptions, and three tests were deleted with their mechanisms.

## The final code of 0.3.0

Every run is on a8de2c1, and is listed. Up to three ran at once, on 10 CPUs each, beside CI, at a load average of up to 25. No check was changed.

| Run | Seed | Record | Verdict |
|---|---|---|---|
| `run.py`, plaintext | 71 | 126,394 requests, 554 changes; P2 p99 42 ms; longest P4 lag 0.57 s | All hold |
| `run.py`, plaintext | 72 | 126,895 requests, 544 changes; 42 ms; 0.53 s | All hold |
| `deployed.py`: TLS, the proxy, ONNX and `process` | 73 | 17,600 requests, 366 preemptions before the first fault; 3,877 of 3,877 critical results, p99 64 ms | All hold |
| One-off: the leader, disk and random phases of `run.py` with TLS, over HTTP/1.1 | 74 | 43,105 requests, 176 changes; longest P4 lag 0.22 s | Nine of the ten general checks hold. **"P3 refusals" fails** with no sample: it reads only the surge phase, which the script omitted |

These findings come from reading the changes since 80825f6. None was reproduced, and none gives a wrong answer. Finding 32 did not recur, but remains open.

| | Finding |
|---|---|
| 37 | While workers keep joining and under 85% of the directory, dead workers included, have connected, a new leader plans nothing for up to 14 s. The policy still spreads, but the loads of an acknowledged reserve can miss P4's 5 s, and `docs/placement.md` promises 3.5 s. `workersThatKeepJoiningDoNotDelayAnAcknowledgedReserve` passes because its whole directory reconnects at once |
| 38 | After failed handshakes, a node waits up to 4 s, not 0.5 s, before it dials any controller. That exceeds the 3.5 s in which `discoveryNanos` assumes that every live node has dialled, and the 750 ms without a join that end the wait of finding 37. These runs are too small to reach the limit of 256 handshakes |
| 39 | Each gateway has an overdraft of its own, so the pool's can be a whole `burst`. `docs/quotas.md` says "one more share" |
| 40 | `ProgressClock` has no limit in real time: any starved thread of the process stops the timeout of a deadlocked load or request. That is intended, but `--load-timeout` is no longer the "longest time" |
| 41 | In the dense tier with small payloads, each gateway has one CPU and shares two, the generator has 2 instead of 3, and the workers 22 instead of 19. The figures of 80825f6 are from the earlier layout |

No test was weakened. `CpuLayoutTest` follows the new layout, but its counts do not distinguish shared CPUs from a gateway's own. `upgrade.py` and `cache_files.py` were not repeated.

Since then, a policy change ends the wait of finding 37 ([leader-failover.md](leader-failover.md)), and the docs describe 39 and 40.

## Release 0.5.0

This check is model-written too, by a checker that wrote none of the product. No run had a wrong answer, a lost change, an excess over a quota or
a result from a revoked digest. **No full run passed the checks of latency and availability**, and every run shared its CPUs with builds and tests, at a
load average of up to 134. One partial run at a load average of 31 kept P2.

`features.py` is new. It runs three zones with three stores through the episodes of `outages.py`, random faults of single nodes, and kills of model
processes. Meanwhile it deploys good, rejecting, incompatible and unloadable versions under one label, and undoes or revokes some.

| Promise | The record must show |
|---|---|
| Batching, shared processes, Python, pipelines | Each result has its own request's rows, times its digest's factor. A Python model and a pipeline return the caller's tenant. 4% of their inputs are invalid or crash the interpreter, and no other request fails for them |
| Rollouts | `deploy` succeeds exactly for the good versions, and no defective one gives a result. From 5 s after a promotion, halt or undo, only the right digest answers |
| Labels | A request that names the label is never refused because of its version |
| Tenants | The bound of P3 holds for a model with three tenants and a burst of 10, and for a tenant's own quota |
| Usage | No total exceeds what the clients sent. In the last phase, where no gateway exits but leaders do and lose their disks, the totals are exact and never decrease |

Eight violations were added to the history of run 5, one at a time, and each was detected. The first attempt at one of them changed no digest, and was corrected.

### Runs

Every recorded run is listed. 379a9dfa has the product code of the frozen commit, f8535267. The code of runs 1 and 2 had not all been merged yet.

| Run | Script | Commit | Seed | Requests | Node faults | Changes | Verdict |
|---|---|---|---|---|---|---|---|
| 1 | `features.py` | Before 667fb0a3 | 101 | 29,383 | 41 | 272 | All hold; 18 rollouts |
| 2 | `run.py` | c3a8b9a3, with the fixes up to fa1eeb24 in their first form | 102 | 236,717 | 67 | 611 | Replies and P3 to P6 hold. **Deadlines, P2, P7, failover, flood and quota loans fail**, on four shared CPUs with the generator 28 s late. The warm-up was off, so its check had no sample |
| 3 | `features.py` | fa1eeb24 | 103 | 14,367 | 21 | 239 | **The scenario ended early** (finding 46). The other checks hold |
| 4 | `deployed.py` | 64a95336 | 104 | 25,944 | 12 | | Replies, keys, the canary and P5 hold. **Deadlines, P2 and coverage fail**, with the generator 39 s late |
| 5 | `features.py` | 64a95336 | 103 | 36,783 | 78 | 582 | All hold; 47 rollouts |
| 6 | `run.py --short` | 64a95336 | 105 | 46,451 | 46 | 161 | All hold |
| 7 | `features.py` | 379a9dfa | 106 | 38,406 | 106 | 706 | All hold; 64 rollouts, 31 revocations |
| 8 | `run.py` | 379a9dfa | 107 | 147,106 | 76 | 533 | Replies, the quota bound, P4 to P6, flood, leader loss, readiness, preference and warm-up hold. **Deadlines (444 late), P2 (67% results), the time of refusals (p99 287 ms), P7 in the gateway phase (98.7%), failover (8) and quota loans (1) fail** |
| 9 | `features.py` | 379a9dfa | 108 | 25,642 | 57 | 496 | All hold; 44 rollouts, 22 revocations |
| 10 | The first three phases of run 8 | 379a9dfa | 107 | 22,965 | 9 | 133 | P2 holds with a p99 of 58 ms and 2,289 of 2,289 results; so do failover, quota loans and the time of refusals (10 ms). **Deadlines fail**: 3 replies of the first second were 0.10 to 0.14 s late |

In run 8, all but 4 of the 1,753 critical `DEADLINE` and `NO_CAPACITY` replies came in the first two minutes. A test suite then ran on the same CPUs,
and the generator itself was up to 0.9 s late. Run 10 repeated those phases to tell that cause from a regression. It does not replace run 8.

| Promise | On the frozen code |
|---|---|
| P1, one right reply | Holds in 234,119 requests |
| P1, by the deadline | Fails in runs 8 and 10 |
| P2 | Fails in run 8, where the nodes lacked the cores that P2 assumes; holds in run 10 |
| P3 | The bound holds. Refusals were slow in run 8 only |
| P4 | Holds in 1,868 changes; the longest lag was 0.98 s |
| P5 | Holds in 68 revocations |
| P6 | Holds in runs 8 and 10 |
| P7 | Holds without controllers and store (1,780 of 1,780). The gateway phase of run 8 missed 99% |
| P8 | Not checked under faults. In one minute without faults on the code of run 2, at a rate of 25 and a burst of 10, a small tenant beside a flood lost 0 of 258 requests, and 1 of 265 for a critical model. Below the quota, 0.4% were refused. At a rate of 5 and a burst of 2, it lost 25 of 71 |

Usage counted 94 and 98% of the results in runs 7 and 9. The rest was lost in the phases with crashed gateways and power cuts, as `docs/tenants.md` allows;
the size of that loss has no check.

One-off scripts also sent labelled requests through twelve changes of an imported repository, a restart of the pool and a restore of a backup, and
started each role with its reduced class path and bad options. Not covered: environments, keys as tenants, `features.py` over gRPC or TLS, and a leader that is
known to be asking for fewer demand reports, whose code was only read.

### Findings

| | Finding | State |
|---|---|---|
| 42 | Revoking a halted or replaced version dropped its reused label, so every request that named it got `UNKNOWN_MODEL` | [Fixed](bugs/label-moves-before-rollout.md) |
| 43 | Beside a held canary, a reused label stayed on a digest that had lost its replicas, for 15 s | Fixed |
| 44 | After an undo and a revocation, a reused label names the undone version and gets `NO_CAPACITY` | Open, in the known issues |
| 45 | Beside a held canary, `deploy` of a version that rejects every input exits with 0 if all clients name the label. Ten requests got 400 before the automatic rollback | Open, in the known issues |
| 46 | While one of three stores is silent, an approval takes 0.75 s instead of 0.26 s. One with `If-Match` on the whole pool was not acknowledged in 90 s beside a writer that changed the pool twice a second; the 412 replies are inferred, not recorded | The delay is open, and minor. `features.py` now serializes its own writers, and run 5 repeated the seed |
| 47 | When `import` replaces the second highest version, one request that named it got `NO_CAPACITY`, in two of two cases | Open, minor |
| 48 | With reports every 1.6 s and a long queue at the leader, the 3 s of an idle canary could end before its first report. Found by reading | Open |
| 49 | Two idle Python interpreters of 29 MB outlived run 7. They had started 8 s before the process group of their worker got SIGKILL. Their parent was then process 1, and each still waited on a socket. The other four runs of `features.py` left none | Open; the cause is unknown |

### Review of the tests and checkers

The changes of existing tests from aa04baa8 to f8535267 were read, except for renames and most of the system tests' new way to pause a node, which were sampled.
No fault test has another seed or workload. These are weaker or differ in their timing:

| Test | Change |
|---|---|
| `ProgramResourcesTest` | It measures the CPU wait of a process that outlives the request, no longer that of the request's own child. The test of a program's CPUs has lost its bounds of 0.4 and 0.6 s |
| `ContainmentTest` of the worker | It cancels an ONNX operator instead of letting it expire, so no test with a real process has that expiry |
| The controller's tests | They run on tmpfs, where `fsync` takes no time, and wait for all links before the first stop. The system tests still use the disk |
| `ProxyTest`, `ReplyDeliveryTest`, `StandbyLinksTest` | Their deadlines and periods are five to ten times as long, with the same assertions. The client's and the proxy's failure detectors run on a test clock |
| `DemandBackoffTest`, which is new | Its recovery takes 7 s instead of 4, which follows from the longer period |
| `ledger-scale` on one machine | The workers no longer share CPUs with the relaying roles, so its figures do not compare with earlier ones |

Since 0.4.0, the checkers of `bench` and the simulator have become stricter about unpinned replicas and preemptions. Two conditions are too loose, and remain:

- `TerminalReplyCheck` excuses any `invalid` reply for 5 s after a model's creation was acknowledged, although every serving gateway has the model by then.
- `PinnedReplicaChecker` takes an eviction whose `memory_bytes` is 0, which matches any replica, for one of an unpinned replica. The planner sets that field.

P4 now also assumes that a controller and a gateway do not both return with old disks, which the guarantees of 0.4.0 did not say.
