# Dispatch for critical models

## Problem

Four gateways share 160 one-slot replicas and see only their own attempts. With least-in-flight they pick the same replica, and
a receipt waits behind another while a third of the slots are idle. The first real `month-end` (scale 0.1, tag `baseline`) had a
receipt p99 of 56 ms for 30 ms of compute.

## Options

- **Least in flight**, hedged.
- **Idle tokens.** A slot's token stays with the gateway that used it last. Unused for a service time, it expires, and the
  worker issues it to the next gateway.
- **Start-or-refuse with home subsets.** A hash gives each slot a home and a rank. Filling homes from the lowest rank keeps
  their highest ranks idle, which is where other gateways look first, so subsets follow demand without any exchange.
- Not built: homes dealt out in equal sizes, because every change of membership would reshuffle them, exactly during a failure.
  Leased slots, because a dead gateway strands its leases.

## Virtual time

`benchmarks/dispatch/run 1` at commit 3250b08, one seed: the production router and slot scheduler, the month-end pool with 5,500
invoices/s beside 3,000 receipts/s, and a quarter of the receipt workers paused. Cells: p99 in ms before the fault / in its first
second / after it (attempts per request). "None" means that over 1% had no result.

| Case | Round trip ms | Start-or-refuse | Idle tokens | Least in flight |
|---|---|---|---|---|
| even | 0.3 | 30.4 / 32.5 / 30.7 (1.02) | 30.4 / 56.1 / 49.6 (1.01) | 70.0 / 94.2 / 76.7 (1.51) |
| even | 3.0 | 34.4 / 39.9 / 35.9 (1.01) | 34.6 / 56.6 / 56.8 (1.01) | 73.9 / 93.8 / 80.5 (1.51) |
| gateways 7:1:1:1 | 0.3 | 30.4 / 34.5 / 30.6 (1.02) | 30.4 / 55.3 / 45.1 (1.00) | 63.4 / 121.4 / 75.1 (1.39) |
| gateways 7:1:1:1 | 3.0 | 34.3 / 45.6 / 37.0 (1.02) | 34.6 / 60.1 / 53.4 (1.01) | 69.6 / 112.3 / 79.5 (1.37) |
| 16 gateways | 0.3 | 30.6 / 36.1 / 32.1 (1.24) | 49.9 / 59.9 / 57.8 (1.03) | 87.3 / none / 98.5 (1.56) |
| 16 gateways | 3.0 | 36.5 / 53.2 / 42.0 (1.13) | 55.7 / 66.6 / 61.5 (1.05) | 89.2 / none / 105.8 (1.55) |
| bursts of 10 | 0.3 | 31.6 / 62.2 / 36.5 (1.54) | 55.7 / 60.2 / 58.8 (1.06) | 74.7 / none / 85.1 (1.51) |
| bursts of 10 | 3.0 | 40.0 / 67.7 / 49.5 (1.25) | 56.6 / 62.2 / 62.7 (1.08) | 77.3 / 108.3 / 88.6 (1.51) |
| 4 critical models | 0.3 | 30.8 / 37.5 / 33.4 (1.24) | 50.6 / 59.8 / 58.3 (1.03) | 77.5 / 96.0 / 85.2 (1.54) |
| 4 critical models | 3.0 | 36.8 / 69.6 / 43.5 (1.12) | 55.2 / 64.5 / 61.5 (1.05) | 76.8 / 107.5 / 89.6 (1.54) |
| 4 slots per replica | 0.3 | 30.4 / 32.0 / 30.6 (1.01) | 30.4 / 46.1 / 33.7 (1.01) | 30.4 / 62.2 / 35.1 (1.03) |
| 4 slots per replica | 3.0 | 34.4 / 39.7 / 36.0 (1.01) | 34.5 / 46.8 / 40.1 (1.01) | 34.5 / 69.1 / 35.8 (1.01) |
| service sigma 0.3 | 0.3 | 58.1 / 68.6 / 58.1 (1.03) | 59.6 / 65.6 / 61.6 (1.01) | 83.0 / 139.4 / 88.9 (1.04) |
| service sigma 0.3 | 3.0 | 59.9 / 66.0 / 62.0 (1.04) | 60.0 / 66.7 / 66.9 (1.02) | 86.3 / 141.5 / 89.2 (1.03) |
| 5% delayed messages | 0.3 | 37.8 / 48.2 / 37.6 (1.03) | 38.1 / 57.7 / 51.0 (1.01) | 73.1 / 96.8 / 77.6 (1.36) |
| 5% delayed messages | 3.0 | 40.6 / 55.3 / 40.5 (1.02) | 40.5 / 61.6 / 56.1 (1.02) | 76.8 / 105.9 / 82.5 (1.36) |
| scale 0.1 | 0.3 | 31.1 / 39.4 / 41.1 (1.54) | 54.6 / 64.6 / 58.8 (1.06) | 71.5 / 102.3 / 89.0 (1.58) |
| scale 0.1 | 3.0 | 40.2 / 65.8 / 49.6 (1.25) | 58.9 / 79.4 / 62.5 (1.09) | 78.6 / 108.6 / 88.9 (1.58) |

Start-or-refuse is chosen: after the fault it is the best in every case. Idle tokens match it while slots are plentiful. At 75%
utilization a gateway often has no token while another holds spare ones, and it then waits for most of a service time. They
send fewer attempts, so they stay as an option for very large inputs.

## What failed

- An overloaded critical model sent four attempts per result, searching for a shorter queue that did not exist. Accepting
  any wait up to the recent mean changed nothing (24,222 attempts either way), because the refused attempts already allowed
  more than the mean. Allowing one more service time once every slot has a queue brought it under the test's limit of 24,000.
- Ordered filling leaves some replicas without traffic, and a rollout's canary could be one of them. One request in 16 is now
  offered to the active digest while there are two.

## Sizing

Because start-or-refuse behaves like one queue, `modelpool plan` uses Erlang C. Its p99 against the production classes in
virtual time, with no shared slots, 30 ms of service and 30,000 requests each (`DispatchTest.plannedReserveHoldsItsBudget`):

| Rate | Slots | Round trip ms | Predicted ms | Measured ms |
|---|---|---|---|---|
| 3,000 | 96 | 0.3 | 42.2 | 39.6 |
| 3,000 | 97 | 0.3 | 39.9 | 38.3 |
| 3,000 | 106 | 3 | 44.6 | 40.0 |
| 300 | 12 | 0.3 | 47.6 | 47.9 |
| 300 | 10 | 0.3 | 100.6 | 85.6 |
| 30 | 2 | 0.3 | 68.6 | 71.4 |

The smallest receipt reserve that holds 180 ms when a tenth of its replicas fail is 109 slots, and 131 when a quarter do.

On real processes (`bin/modelpool bench benchmarks/dispatch/planned-reserve.json`: 110 slots, 11 of them paused) the p99 was
168 ms and 99.2% were in time. That is within the budget, but far above the predicted 44 ms, and it misses that scenario's 99.9%.
The run shared the machine with four other clusters, and its gateways waited for a CPU 23% of the time. At 94% utilization, 2 ms
more per request fills the slots, so on a noisy host lower `--max-utilization`.

## Real processes

`month-end-standby` at scale 0.1, `wait`, size scale 1/256, commit 489e9d0.

| Run | Receipt p99 ms | In time | Conditions |
|---|---|---|---|
| Start-or-refuse, commit 70849af, 80 s | 39.0 (worst second 49.9) | 100% | Beside builds; generator lag p99 1.6 ms |
| Start-or-refuse, first 35 s | 61 | 100% | Five clusters at once; generator lag p99 7 ms |
| Idle tokens, the same | 71.4 | 99.99% | The same |
| No priorities, reserves, pinning or quotas | 161 | 99.62% | The same; invoices 94% successful instead of 87% |

The least-in-flight cluster of that batch did not start. Without protection the receipts survive only because overload is
refused early and the slots are shared fairly between models; their median rises from 34 to 51 ms.

`benchmarks/haproxy/run.py`, seeds 1 to 3, REST. I ran all three pairs at once to save time, which overloaded the machine
(generator lag p99 9 to 19 ms), so these figures do not decide the comparison.

| System | Receipt p99 ms | In time | Median of the per-second p99, seconds 20 to 62 | Invoices/s then |
|---|---|---|---|---|
| modelpool | 63.8, 62.7, 59.6 | 100% | 41.4, 42.6, 42.2 | 516, 517, 517 |
| HAProxy, static partition | None | 97.2%, 96.8%, 98.0% | 73, 112, 98 | 531, 531, 531 |

In the quiet seconds of seed 1, HAProxy's p99 was 62 to 64 ms and the pool's 38 to 43 ms. HAProxy's losses probably came from
its fixed 80 ms and 100 ms timeouts under that noise: one run logged 104 health check timeouts. The static partition serves more invoices
because it does not replace the lost receipt slots.
