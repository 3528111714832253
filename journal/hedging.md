# Detection and hedging

## Problem

When a quarter of the receipt replicas stop, about 22 requests are running on them, and more follow until each gateway
notices. A second has 3,000 receipts, so its p99 allows 30 slow ones. Without hedging, the virtual pool loses 0.26% of a
ten-second run, and the p99 of the failure's first second is infinite (start-or-refuse, seed 1). With it, nothing is lost and
that p99 is 32.5 ms. A caught request takes 60 to 70 ms (`HedgingTest`).

## Decisions

Only the chosen option of each row was built.

| Question | Options | Choice |
|---|---|---|
| Timeout | Fixed; mean + 4 deviations as in TCP; a tracked percentile | Mean + 1.5 x the 99th percentile of the excess. A sample moves it by at most 25%, so replies that arrive 45 s late from a resumed worker do not matter, and a noisy network raises it within ten samples. |
| Ejection | After several failures; after one overdue reply | After one, because a false ejection costs only a probe's round trip. It is reported to the leader only once a probe has gone unanswered. |
| The gateway's own pause | A separate pause detector; the timer's own lateness | Lateness: a timeout that fires over 1 ms late is extended, so unread replies are read first. |
| A silent worker's link | Keep it; close it after 2 s | Close it. That frees its attempts, and dialing again is faster than TCP's backoff after a long partition. |
| Budget | 10 to 20% of requests; 50% | 50%, with a burst as large as the model's slots, since a quarter of the replicas may fail at once. |

With 5% of all messages delayed by 3 ms on average, 0.5% of the requests are hedged, against 0.1% on a quiet network.

## What went wrong

- Hedging suits least-in-flight badly. An attempt queued behind another gateway's looks like a dead worker, so half of all
  requests are hedged, which is the whole budget. Its p99 is 70 ms with hedging and 65.5 ms without.
- Probing every late attempt of a non-critical model doubled the messages of half of the invoices. See `surge-cpu.md`.
- On 400 real two-core hosts with `burn` (commit 20384b7), the receipt p99 stayed at 73 to 75 ms once both cores were busy,
  against 44 ms before. That is two service times plus detection, so over 1% of the first attempts were late there. The cause
  was not found. Preferring replicas by their measured latency is the next thing to try.

## Timeouts that stalls had raised

Dense `month-end` on a busy host lost up to 18 receipts to their deadline, all in the second of the faults. I suspected the retry budget. A log of each late
request's attempts showed instead result timeouts of 130 to 280 ms, beyond the deadline. While 300 workers fetch, 2 to 4% of the replies are 50 to 150 ms late
(`start-permits.md`), and a timeout that tracks the 99th percentile follows them. Also, a start notice's timeout of 27 ms often fired after 75: the timer was 1 or 2 ms
late, and its extension was a whole inflated reply timeout.

Virtual time: 160 receipt replicas, 4 gateways, seeds 1 to 3. The other workers stall for a share of the time, and then 40 replicas pause. Cells give that second's p99 in ms.

| Option | 8% in stalls of 20 to 120 ms | 10% of messages 5 ms late; hedges | 5% of messages 15 ms late; hedges |
|---|---|---|---|
| Before | 113, 126, 114 | 64, 64, 74; 0.4% | 108, 104, 93; 0.5% |
| Reply timeout from three times the p90 excess, at least 7 ms | 114, 126, 115 | 52, 53, 54; 4% | 73, 73, 73; 8.4% |
| An attempt that lost to its hedge is no sample (dropped, see below) | 64, 64, 64 | 65, 68, 65; 0.4% | 107, 88, 95; 0.5% |
| Also the reply timeout's excess is at most an eighth of the deadline (**chosen**) | 64, 64, 64 | 60, 61, 60; 0.4% | 86, 77, 83; 2.9% |
| A twelfth instead | 64, 64, 64 | 52, 53, 54; 1.1% | 81, 72, 77; 5.0% |

The p90 was my first choice, and did nothing against stalls, which mostly count as service time. It is not used for service times either: a model with 5% of large
inputs would compute all of those twice. For such inputs the first attempt wins, so they stay samples under the third row's rule.

Those two changes did not suffice on real processes, where short stalls beat their hedges and still raised the timeout step by step. So c9dcdf0 limited a result timeout to leave a
hedge two service times. The extension of a late timer now follows its lateness; virtual timers are never late, so that has no figure of its own.

A review found two regressions in c9dcdf0 (`independent-check.md`, findings 22 and 23). The limit also hedged large inputs that were on time, which broke P2 near full load. And a slow canary always lost to its
hedges, so its results never counted against its failures. Time alone cannot tell a stall from a long computation, but a probe can. With exponential stalls of 40 ms, as in the log:

| Option | 8% of the time in stalls | 20%; missed of 15,000 | Lognormal service times, no stalls | 15% of inputs take 120 ms: missed |
|---|---|---|---|---|
| Before | 130, 124, 102 | Over 1% late; 48, 53, 49 | 106, 131, 112 | 0.3 to 0.5% |
| The limit, and losers are no samples (c9dcdf0) | 83, 80, 77 | 140, 142, 143; 1, 3, 0 | 97, 109, 111 | **1.5 to 1.8%** |
| Probes from 1.25 service times, and losers are no samples | 76, 77, 77 | 104, 105, 105; 1, 1, 3 | 85, 89, 88 | 0.4 to 0.5% |
| Probes, and every attempt is a sample (**chosen**) | 80, 81, 82 | 106, 107, 109; 1, 1, 2 | 83, 91, 86 | 0.3 to 0.5% |

Leaving out the losers gains only 4 ms beside the probes. It also kept hedging a model whose executions are slow by chance, and needed a separate count for rollouts, so it is gone.
Probes cost nothing while the measured timeout is short, as with a constant service time on a quiet network. A slot's thread that stalls while its process answers probes still waits for the measured timeout.
In `benchmarks/dispatch/run`, only the cases with variable service times changed. Their p99 moved by at most 1.7 ms, and the first second's from 68 and 95 to 65 and 71 ms.

On real processes, f47c951 and c3a1178 alternated on an idle 32-core machine, seeds 1 to 3: `starve.py --role worker --count 40 --after 35 --stop-ms 40 --run-ms 400 --random --output DIR --
bin/modelpool bench month-end-no-faults --scale 0.1 --compute wait --size-scale 1/256`. This includes the compilers' priority (`start-permits.md`).

| | Before | After |
|---|---|---|
| Receipts that missed their deadline, of about 24,000 | 43, 39, 46 | 0, 1, 1 |
| p99, ms | 126, 123, 125 | 99, 96, 100 |
| Worst second, ms | 171, over 1% late twice | 116, 116, 113 |

The costs are findings 25 and 26 in `independent-check.md`. The first is a trade-off that I kept: with large inputs, near full load and a fifth of all messages 20 ms late, 1.04% miss the deadline
instead of 0.79%, about half of it from the limit on the reply timeout. With a constant service time on that network, the p99 falls from 115 to 90 ms.

In dense `month-end`, cut off at 28 s on a host that supplies new memory slowly, the first two changes gave worst seconds of 113, 119 and 75 ms, and c9dcdf0's code 85 and 74 ms. The stolen
time varied, so these show no clear gain. At c3a1178, 9 of 15 dense runs missed a goal, 8 of them while the hypervisor withheld cores, and one `retry-storm` with 15 cores withheld
violated P2, P3 and P6 (`docs/performance.md` lists them). The old code did not run beside them, so they do not show whether the probes cost anything on a starved machine.

## One rule, on the attempt's progress

The probes above showed that a process was alive, but the measured timeout still hedged any request beyond the 99th percentile. An input that
never ends was therefore sent to six replicas. A probe now names the attempt, and the reply gives the CPU time that it has received. One rule replaces the three timeouts for
results: from the time when the result is due, probe every half service time, and hedge if a probe goes unanswered or the attempt has lost more time than it has computed. That
ratio is where finishing here takes as long as starting again. Other than critical models must also have lost a third of their deadline.

CPU time is converted with the digest's mean ratio of service time to CPU time, so a model with four threads, or one that sleeps, is judged against itself.

| Virtual time, production router and slots | Without | With |
|---|---|---|
| Credit for CPU time. Hedges in 10 s when 30% of the requests take 120 ms instead of 15 | 1,743 of about 4,000 requests | Under 1% |
| Hedging on lost time. A tenth of the workers gets a tenth of its CPU: in time | 99.80% | 100% |
| Cancelling older attempts. Slots held by one request whose process answers no probe | 5 | 2 |
| Limit on overruns. Ten endless requests at once on ten slots | Other requests fail | None fails; the slowest takes 144 ms |
| Quarantine. Replicas crashed by one input that a client sends ten times | 20 (two each time, by construction) | 2 |

The limit on overruns applies only while other requests expect a wait of more than a service time. Without that condition it ended long requests in an idle pool. The quarantine is per gateway and
keyed by size and CRC-32C; the checksum is computed only for inputs of a quarantined size.

### Requests that wait behind a long one

My first version counted all time since the expected start as lost. A request that had waited behind a long one and was now running well was hedged for a wait that had ended. Now a running attempt is judged by its
time on the slot. An attempt that still waits is hedged, which turned out to be the useful part. Share of 30,000 requests that missed 180 ms, four gateways, one slot per worker:

| Option | 650/s on 30 slots, 15% take 120 ms | 3,000/s on 139 | 100/s on 7, 30% take 100 ms | 300/s on 15, half take 60 ms |
|---|---|---|---|---|
| 0.2.1 | 2.38% | 1.53% | 1.55% | 0.11% |
| **Hedge, and keep the waiting attempt** | 1.24% | 0.16% | 1.55% | 0.18% |
| Cancel the waiting attempt at once | 2.57% | 1.13% | 1.48% | 0.20% |
| Cancel it when the hedge starts | 1.63% | 0.63% | 1.07% | 0.18% |
| That, and check a quarter of a service time after the expected start | 0.95% | 0.03% | 1.40% | 4.10% |
| Wait at the gateway instead of a worker when service times vary | 7.00% | 1.06% | 5.23% | 0.91% |

I expected waiting at the gateway to win, as a central queue would. But a gateway hears only of the slots that it has used itself, so it made four small queues. These pools are 90 to 95% busy; with one more slot, the first and third miss 0.66% and 0.40%.
