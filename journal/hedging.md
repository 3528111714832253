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
