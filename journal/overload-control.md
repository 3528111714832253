# Shedding load by the wait for a CPU

This is the first design. [overload-ranks.md](overload-ranks.md) has the one that replaced its limits, and what remains now.

## Problem

Admission counted slots, and assumed that each had a CPU. Where that failed, the pool did not degrade but collapsed, and stayed collapsed.
`month-end-tight-cpu` (100 workers of eight slots on 14 CPUs, `wait`) had 38% of its receipts in time in one run of d58caf23, from before the surge on.

It reproduces at scale 0.14, with 14 workers on two CPUs: 45% of the receipts and 37% of the fraud scores were in time, and invoices got 28/s of 616.
With one gateway, so that no proxy could send a duplicate, it was 50% and 25%. All small runs in this file are single runs on a
shared 32-core machine with a load average of 40 to 60, where a request cost about twice the CPU time that it does on an idle one.

## The loops

| Loop | Evidence on d58caf23, two CPUs | Ended by |
|---|---|---|
| Waiting counts as service time, so the planner starts processes, which get no CPU | The loading replicas rose from 7 to 34 and hardly any became ready. The model processes' threads waited 100 to 113 s per second | Demand is the cost alone; workers report a shortage |
| Late attempts are probed, hedged and cancelled, and every message needs the event loop | The loops used 1.05 of the 2 CPUs, and waited 12 s per second in all. Results used 13% of the slot time | The concurrency limit, and a tolerance that follows the usual wait |
| A cancelled request that gets no CPU for 50 ms is detached, and a new thread is started | 62 detached threads | The timeout grows with the process's last wait. It still happens in the first seconds of a cold pool |
| A shortage marks replicas as slow, and slow replicas of large workers got no request | 60 attempts in flight on 89 slots, long after the shortage | bugs/slow-replicas-stay-idle.md |
| Cold code is slow, and a collapsed pool completes too little to warm up | On three CPUs a request cost the loop about 2 ms in the first seconds, and 0.75 ms a minute later | Not ended, but the limit lets the pool work through it |
| Proxies send duplicates | 9.4% of the calls, which is their budget of a tenth | Unchanged. They fell to a fifth or less with the other loops (below) |

0.3.0 (fb3a3fd) was no clear improvement. In the first small scenario below it had 99.5% of the receipts and 98.6% of the fraud scores in time, and 283 invoices/s,
with the same collapse at the start and the same idle slots. That is better than d58caf23's run, and its workers used 1.27 instead of 1.53 cores. But the machine was
less busy then, and d58caf23's own runs vary as much, so no later change was found to be at fault. Near saturation, a tenth more overhead would be enough to explain a difference.

## Design

There is one rule. Each reply carries the worker's *pressure*: the latest wait for a CPU, as a share of the deadline's slack, the highest among the
request's priority and those above. A gateway's limit on a model's attempts in flight falls while the median of the last 15 pressures is above a target, and rises while it is below.
The targets give the order of shedding (docs/overload.md). executor-interface.md says how the wait is told from blocked time, on which an earlier attempt failed
(bugs/withheld-cpu-time.md).

| Option | Why not |
|---|---|
| The worker uses fewer slots | One slot per worker is still seven per CPU. A refusal by a worker also costs it the CPU time of receiving the inputs |
| Refuse a share of the requests at random | It refuses during a short stall what a queue would have served. A limit on attempts lets them wait, and slows down by itself as replies do |
| The kernel's pressure files | They need a cgroup, cover other processes too, and do not show stolen time. They also say nothing about whether a deadline is at risk |
| A mean of the waits | A third of the workers stalling would shed load from the others. With the median, `stallsOfAThirdOfTheWorkersShedNothing` loses no request |

These were rejected on paper. So the worker measures and the gateway enforces; a worker does not grant credits.

## What was tried

| Step | Result |
|---|---|
| An error limited to ±1 | 88% of the critical requests in time when the event loops lose three quarters of their CPU time. A logarithmic error gave 90%; the unlimited linear one is kept, because timeouts cap the pressure near 1 |
| Steps by elapsed time alone | A critical model of 50 replies/s per gateway oscillated, since the median lags by eight replies: 101 of 1,259 requests ended as `DEADLINE`. With at most a fifteenth of a period per reply, 31 |
| Doubling the expected wait while a limit is active | It refused 1 of 14,654 requests at 72% load. Without the factor, none, but 54 instead of 31 in the row above |
| Counting the whole wait of a computing request; telling a reserve's use from the peak in flight | `cpu-half-affinity` with `burn` refused a receipt and 0.3% of the small models' requests, and invoices were still refused 7 s after the CPUs' return. With the harmless part subtracted and the use taken from results, neither happened |
| Admitting every request whose wait is below a 64th of its deadline, for clients with many short requests in flight | A standing queue of 240 ms with a deadline of 10 s. A 256th cost a saturated model of 100 ms 0.4% of its goodput, until the execution counted toward it too |
| C2 for the processes of critical models, since C1 hashes slowly | Model processes used 0.93 instead of 1.0 cores in one pair of runs. Not established, and not kept |

## Each change by itself

Virtual time (`CpuShortageTest`'s host with 24 workers, seed 7, at 727a08f4), where each message costs the worker's loop 0.4 ms. The CPUs are cut for 10 s.
A cell gives the critical requests in time over those 10 s, the same without the first 3 s, and the admitted bulk requests that ended as `DEADLINE`.

| | Computing, a quarter left | Waiting, half left | Waiting, a quarter left |
|---|---|---|---|
| Neither | 99.2%, 100%, 19.5% | 82.6%, 99.4%, 17.0% | 2.6%, 2.7%, 15.0% |
| Only the tolerance for hedges | 100%, 100%, 19.4% | 86.3%, 100%, 17.7% | 7.1%, 9.3%, 15.0% |
| Only the limit | 99.2%, 100%, 9.3% | 94.4%, 100%, 1.8% | 77.8%, 100%, 6.7% |
| Both | 99.4%, 100%, 9.2% | 97.8%, 100%, 4.0% | 78.1%, 100%, 6.5% |

From 1 to 5 times the bulk load that fits, its goodput was 537 to 556/s with computing models. The planner's part and the cancellation timeout were not measured by themselves.

## On real processes

`month-end-tight-cpu` on an idle 32-core AMD EPYC, alternately, three runs each. e1f13ad6 has the limit, but not yet the rule for elastic replicas, the
fix for slow replicas or the fourth step above.

| | d58caf23 | e1f13ad6 | Goal |
|---|---|---|---|
| Violated promises | P2 and P6 in all three | P6 in one | None |
| Receipts in time, % | 90.5, 99.69, 98.42 | 99.974, 99.998, 99.998 | 99.95 |
| Receipt p99, ms | Over 1% missed, 128, over 1% missed | 77, 57, 67 | 50 |
| Fraud scores in time, % | 71.4, 96.9, 94.3 | 98.8, 99.6, 99.4 | 99.9 |
| Small models in time, % | 97.9, 99.7, 99.7 | 99.4, 99.4, 99.4 | 99 |
| Invoices/s, seconds 28 to 48 | 1,403, 3,229, 2,859 | 1,752, 2,502, 2,385 | 4,400 |
| The same, seconds 55 to 70 | 709, 3,207, 2,551 | 2,975, 3,299, 3,154 | 4,950 |
| The proxies' duplicates | 58,334, 8,539, 23,968 | 4,547, 1,770, 1,909 | |

The workers' 14 CPUs were saturated by overhead: 8.3 cores in the workers and 5.2 in the model processes, or about 1 ms per request. The goals for
invoices need that to fall. A profile of the loop is flat: 28% Netty, 21% `java.lang` and `java.util`, 15% kernel, 8% interpreter and 11% this project, with no compiled Java
method above 0.7%. At 100 to 150 requests/s per worker, nearly all of it runs as C1 code on cold caches, so only fewer steps and wake-ups per request will help.

Small runs, one each:

| Scenario | d58caf23 | Now |
|---|---|---|
| `month-end-tight-cpu` cut to 40 s, 14 workers on three CPUs, one gateway, gRPC: receipts and fraud scores in time; invoices/s | 98.8%, 88.6%; 299 | 99.4%, 99.4%; 580 (243 and 338 before the fix for slow replicas) |
| `cpu-half-affinity`, `burn`, scale 0.25: receipts and small models in time; CPU time in results; invoices/s during the shortage | 100%, 100%; 100%; 39 | 100%, 100%; 90%; 32 |
| `cpu-quarter-competition`, `burn`, scale 0.25, at 727a08f4: receipts in time; admitted receipts, invoices and small requests that ended as `DEADLINE`; CPU time in results; invoices/s 3 to 8 s after the CPUs' return | 62%; 37%, 10%, 8.7%; 26%; 83 | 65%; 17%, 1.5%, 0.6%; 59%; 55 |

Where thread priorities alone protect the critical model, as in the second row, the limit costs a tenth of the CPU time that is left. In the third, a thread
gets about a fifth of a CPU, so a receipt needs 160 of its 180 ms however little else runs. That run preceded the fourth step above, which shortened the recovery in the second row, and was not repeated.
`cpu-half-affinity` with `wait` is no shortage at this scale, since the workers need less than the one CPU that is left.

## A surge is no shortage

Dense `month-end --tls` regressed. These are alternating runs of 400 workers on a 32-core machine. The first pair had a host stall (a generator lag of 28 and 92 ms), and both
of its runs failed; 2df6b55a violated P2 in it. The runs of 2df6b55a had 0.2 to 0.4 stolen cores, and those of d58caf23 none.

| | d58caf23 | 2df6b55a |
|---|---|---|
| Ramp to 90% of the bound, s | 11, 8, 8 (whole seconds) | 16.0, 11.7, 13.2 |
| Invoices/s, seconds 23 to 26 (goal 4,770) | 4,521, 5,134, 5,175 | 2,493, 4,206, 3,971 |
| Refused within the quota | 30,462, 23,267, 21,796 | 46,606, 30,973, 34,284 |
| Goals met, of 6 | 2, 6, 6 | 2, 3, 5 |
| p99 of receipts; of small models, ms (last two pairs) | 37.3, 37.3; 31.8, 31.8 | 42.4, 39.7; 43.5, 49.8 |
| Workers' cores; gateway µs per attempt | 8.85 to 8.98; 246 to 251 | 9.3 to 9.7; 265 to 268 |
| PSS, MiB | 42,200 to 42,600 | 47,900 to 48,200 |
| Prefetched before second 0 | 4,742 to 5,316 MiB in 43 to 50 s | 3,809 to 3,878 MiB in 57 to 63 s |

The surge's own process starts saturate the workers' CPUs for 5 to 7 s. A worker reported a shortage after one such second, and then got no elastic replica, standby replica or prefetch,
although the load budget already bounds the starts. Now it counts the seconds with a shortage up and the others down, and reports one only at a count of ten. The gateways' limit still reacts at once.

The table has one run each, with eight CPUs for the workers on a shared machine. At scale 0.25 they are saturated only during the starts. At scale 0.5 they are saturated throughout, which is a deep shortage.
The runs were cut to 36 s, except the one before the change at scale 0.5, which ran for 80 s.

| | Before (ccaabc87) | With the count |
|---|---|---|
| Scale 0.25: ramp; goals met; stolen cores | 8.6 s; 4 of 6; 0.7 | 7.0 s; 6 of 6; 0.1 |
| Scale 0.25: invoices/s, seconds 23 to 26 (goal 1,193) | 1,247 | 1,275 |
| Scale 0.25: ready invoice replicas, seconds 18 to 23 | 31, 50, 64, 76, 79, 87 | 34, 48, 66, 78, 85, 90 |
| Scale 0.25: prefetched | 736 MiB in 46 s | 708 MiB in 47 s |
| Scale 0.5: receipts; small models in time | 99.54%; 65% | 99.84%; 82% |
| Scale 0.5: invoices/s, seconds 23 to 26 (goal 2,385); ready replicas at second 35 | 209; 20 | 373; 63 |
| Scale 0.5: prefetched; pending at second 0 | 34 MiB; 1,867 MiB | 47 MiB; 1,973 MiB |
| Scale 0.5: violated promises; stolen cores | P6; 0.2 | P6; 0 |

The gain is small enough for the stolen time to explain it, so these runs do not establish the cause at full size. They do show no collapse with the change.
The gateways' limit, the cost of a process start and the prefetches were not varied, and d58caf23 was not run at scale 0.25. In a lasting shortage, prefetches and elastic loads still nearly stop.

That has a price. In the same set-up at scale 0.5, one run of d58caf23 violated P2 and P6, with 98.83% of the receipts in time; all of its misses came in the surge's first three seconds.
But it served 99.87% of the small models' requests and 953 invoices/s, had 112 invoice replicas at second 32, and prefetched 271 MiB. So in this shortage, the overload control protects the critical model,
and serves much less other work than d58caf23 did with the same CPU time. Whether the limit or the withheld loads cost more is open.

## What remained

1. **The onset.** The limit needs eight replies of the model itself, and a starved bulk model gets none. bugs/withheld-cpu-time.md has three tests. A gateway could take
   the pressure of each worker from all of its replies, and a worker could report its loop's delay in the start notice. The event loop could also read critical links first.
   Fraud scores lost 400 to 700 requests in the surge's first second of the full runs; that was not traced.
2. **Waits that shedding cannot shorten.** With other processes on every CPU, the pressure stays high at any limit, so the limits fall to 1 and CPU time stays unused.
   The rule needs a baseline: the wait at the least concurrency.
3. **Overhead**, as above. The goals of `month-end-tight-cpu` for invoices and for the p99s depend on it.
4. **The least limit is one attempt** per model and gateway, so thousands of rarely used models are not shed. A reserve is assumed to be used evenly through all gateways.
5. **Programs.** The waits of a program's own threads are not measured.
6. **Gateways and proxies** have no limit for their own lack of CPU time, and the proxy's budget for duplicates does not shrink.
7. **The simulator** has no CPU model. `VirtualPool` has one for executions and messages, without the planner, process starts or handshakes.
8. **Credits for large results** are not built.
9. **No heuristic was deleted.** `DigestProfile.arePeersStalled` reacts within one service time, before a median can, so it was left. Whether it, `ArrivalDispersion` and the
   planner's `correction` are still needed was not measured. Routing has two more thresholds, and `ConcurrencyLimit` has its targets.
10. **Not measured:** three seeds of each shortage scenario, `stalls` on real processes, models of 1 ms or of seconds, rollouts during a shortage (whose timeouts may count against a good version), and CPU quotas.

## The slower ramp of month-end is not caused by this control

A later comparison at full size found nearly the same ramp with no pressure reported at all, so the rule that loads yield only to a lasting
shortage has no proven gain there. [The bug's entry](bugs/surge-ramps-slowly.md) has the figures and the cause that was found.
