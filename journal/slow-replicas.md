# Steering away from slow replicas

## Problem

Two slow workers of 20 made 2% of the receipts miss for as long as they were slow. They answered probes, any success reinstated them, and a gateway kept one service time per model.
Hedging on CPU time (`hedging.md`) saves each request, but at 61 ms, and a tenth of the requests then sets the p99. It also cannot see a processor that is itself slow.

## Options

| Option | Outcome |
|---|---|
| A moving average of each replica's service time | Not built. A gateway sees about five results per replica and second, so it is either slow to react or fooled by a few large requests |
| Slow after two late results | Built as the test below with a fixed rate. With log-normal service times (sigma 0.4), healthy replicas were slow so often that 9% of the requests were hedged |
| **A cumulative-sum test against the peers' own rate of late results** | Chosen. Two or three late results suffice when service times are constant, and about eight when 30% are late anyway. Under 0.5% are hedged in the log-normal case |
| Eject a slow replica | Not built. A saturated model would lose the half speed that it still has |
| **Rank it last, by one service time** | Chosen. A saturated bulk model with a fifth of its workers at half speed serves 720/s of 720 |

An execution is late beyond 1.25 mean service times, or when it is hedged for silence or lost time. Peers are the replicas of the same digest, so a slower canary is not avoided.

After 1 to 2 s, or 4 to 8 s after a stall, the replica gets traffic again, on trial. Each trial costs a slow request, so the interval doubles up to 32 s, and a replica on trial is hedged as soon as its result is due.

## Measurements

Virtual time (`SlowReplicaTest`): 80 replicas, four gateways, 1,500 requests/s of 30 ms, eight workers slow for 20 s. The p99 is that of the four seconds from 2 s after the slowdown.

| The slow workers | Without the test: p99 | With it: p99, in time |
|---|---|---|
| Get 1/2, 1/3 or 1/10 of their CPU | 60, 61, 61 ms | 30.3 ms, 100% |
| Are stopped for 27 of every 40 ms | 55 ms | 30.3 ms, 100% |
| Have processors 2 or 3 times slower | 60, 90 ms | 30.3 ms, 100% |
| Have processors 10 times slower | 2.9% missed | 30.3 ms, 99.96% |

The last row misses 99.99%. Until a replica has been late twice, its requests look exactly like long ones, and those 12 requests are lost. From 2 s on, none is. Without hedges on trial, 0.11% are lost from then on.
Without the doubling, the 99.8th percentile stays at 61 ms.

I first waited 1 to 2 s, which passed all of the above. It was too short for a harder case: the whole month-end pool with short random stalls on every worker (p99 36 ms), and 40 of the 160 receipt
replicas stopped for 50 or 90 of every 100 ms. Every gateway tries every slow replica, so the trials alone were over 1% of the requests.

| First interval at most | Receipt p99 from 2 s after the slowdown, 50 / 90 ms stopped | Invoices/s in a pool with 15 ms stalls and no slow worker |
|---|---|---|
| 0.2.1, no steering | 57 / 56 ms | |
| 2 s | 49 / 48 ms | 5,729 |
| 2 s, growing fourfold | 51 / 46 ms | 5,730 |
| 8 s | 42 / 40 ms | 5,693 |
| 16 s | 41 / 39 ms | 5,684 |
| 8 s, and odds of 5,000 instead of 1,000 | 50 / 48 ms | 5,726 |
| **8 s after a stall, else 2 s** | 41 / 40 ms | 5,698 |

Eight seconds for all also lengthened the false verdicts with log-normal service times, which put 2.5% of those requests on shared slots instead of 1%. Higher odds cured that and lost the gain, because
each gateway then needs one more slow request per replica. A stall is a late execution that its CPU time does not explain, so it is never a large request.

## Real processes

Single runs on 12 CPUs of a machine that was busy with other work.

| Run | Result |
|---|---|
| `bin/modelpool bench benchmarks/dispatch/slow-workers.json --scale 0.1 --compute wait --size-scale 1/256 --warm-up 10`, 9f6b1db: 4 of 16 receipt replicas stopped for 50, 67 and then 90 of every 100 ms | All 19,906 receipts in time; p99 36.9 ms, and 72 ms in the first second of each slowdown |
| 438ed3b, `burn`: two of 20 workers share their CPU with two or three busy processes | None of 5,616 receipts missed; p99 37 to 41 ms. 0.2.1 missed 2% |

The small models' p99 in the first run was 67 ms, and up to 190 ms in single seconds. A model that is not critical waits a ninth of its deadline before it suspects a worker, so it learns of a slow one later.
An earlier run at scale 0.08, on CPUs shared with builds at a load average of 90, missed 2.3% of the receipts, most of them before the first slowdown; every model failed in those seconds, and I did not isolate the cause.
