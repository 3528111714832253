# The rules of routing, one at a time

## Problem

Routing was one cycle of 24 classes with 136 constants, and several rules could be switched off without failing a test.

## Structure

`state` (thresholds, clocks, estimates), `health`, `selection` and `admission` are packages without a cycle. The largest cycle is the call's state machine: `Call`, `Attempt`, `ModelRoute` and `WorkerSession`. What broke the
old one: strategies see a `ReplicaCriteria` and a `SlotReport` instead of calls and attempts.

The idle-token and least-in-flight strategies had the worse p99 after a fault in every case of `dispatch.md`. Commit 44d2798 has both.

## Method

Each rule was switched off by itself in a copy of the source, and the routing tests ran in virtual time. A rule that failed none was measured on four workloads of `DispatchComparison` (skewed gateways,
bursts of ten, log-normal service times, 16 gateways on a noisy network; scale 0.25, three seeds). It got a test if it had a gain, and was removed otherwise. `hedging.md` and `slow-replicas.md` have their own rules.

## Kept

| Rule | Without it | With it | Test |
|---|---|---|---|
| A standard request starts at once or is refused, up to three times | Small models' p99 32, 38 and 44 ms | 21, 21 and 26 ms, at 1.02 attempts | `MonthEndTest` |
| An idle home slot is taken without comparing | Receipt p99 56 ms with skew | 35 ms | `MonthEndTest` |
| Queue if that is faster than searching | p99 48 ms on a planned reserve | Under 45 ms | `PlannedReserveTest` |
| Learn each slot's refusal rate | 1.61 attempts with 40 gateways | 1.20 | `DispatchTest` |
| Each gateway overflows into its own sample | 1.41 | 1.20 | `DispatchTest` |
| A refusal holds for all slots of the replica | 10.8 attempts with 16 slots each | 4.6 | `DispatchTest` |
| A sixteenth of a service time of slack in the accepted wait | 4.6 | 2.9 | `DispatchTest` |
| A whole service time of slack under overload | 24,222 attempts | Under 24,000 | `DispatchTest` |
| A late attempt is expected to take as long again | 2.2% of the requests on shared slots | 1.0% | `SlowReplicaTest` |
| Another gateway's backlog lasts | 7,754 refusals with 20 gateways | Under 2,522 | `SubsetTest` |
| Refill shallow queues before sampling | Bulk goodput 95.2% with skew | 96.4% | `MonthEndTest` |
| Prefer reserved replicas after starvation | 99.97% within a reserve; 0% if hedges do not prefer them either | 100% | `DispatchTest` |
| Many gateways take turns to relay a policy | 20 excerpts from 20 gateways | At most 3 | `SubsetTest` |
| Back off from a full queue | Fallbacks under overload | None | `AdmissionTest` |
| At least 32 queue positions per model | 97.1% served at 95% load on two replicas | Over 99.99% | `AdmissionTest` |
| A shrinking backlog is no overload | 93.2% of a cold start served | 100% | `AdmissionTest` |
| Count on loads that fit the deadline; and for 0.5 s afterwards | 97.2%; 99.93% | 100% | `AdmissionTest` |
| The wait may take 3/4 of the slack | 20 or more fallbacks in a cold surge | Fewer | `AdmissionTest` |
| Count preempted time | A request is admitted that cannot finish | Refused | `AdmissionTest` |
| Do not start what cannot finish | 4 slots wasted after a failure | 0 | `AdmissionTest`, `TerminalReplyTest` |
| Other than critical models wait a ninth of the deadline before a probe | 18,000 to 21,000 probes | Under 3,400 | `MonthEndTest` |
| Probe from 1.25 service times at the latest | 99.65% in time beside stalls | Over 99.95% | `HedgingTest` |
| A critical reply timeout is at most an eighth of the deadline | 99.947% | Over 99.95%; `hedging.md` has the larger gain on a noisy network | `HedgingTest` |
| A margin on a probe's timeout where probes are frequent | 1,698 hedges if a probe takes 3 ms | Under 51 | `HedgingTest` |
| Time for the transfer of large inputs; pause-aware timeouts | A needless hedge each | None | `HedgingTest` |

## Removed

| Rule | Measured |
|---|---|
| Avoid workers whose shared slots are over 70% reserved by others | Small models' p99 21.1 ms with it, 21.0 without: a refusal now says the same |
| Add a quarter of the service time's excess to a queue's wait; send a round trip before a slot is free; correct a slot's free time from the start notice | Receipt p99 within 1.1 ms on three workloads, and 3 ms either way with bursts |
| Take idle replicas in turn under light load | No gain was ever isolated (`shared-slots.md`) |
| Restart the overload interval after a gap in the arrivals | I could construct no case that it changes: a burst after a gap finds a shallow queue |
| Hedge every attempt of a replica that fails a probe | Each attempt has its own probe |
| A limit on waiting calls; a second timer for stalled loads | Covered by the limit on admitted calls and the leader's block |

Two variants for standard requests gained nothing and were not kept: forgetting a report of busy slots sooner, and asking for a start where one attempt is expected ahead. The small models'
p99 was 27 ms either way. It is 40 ms if the busiest of them has ten replicas instead of 16, so that goal also depends on placement.

I removed the sixteenth of slack and the estimate for late attempts too, because the four workloads showed nothing. Two new tests, with 16 slots per replica and with varying request sizes, brought both back. So "no gain" above means on these workloads only.

## A second pass, on a noisy network

The first pass had left small conditions and limits untested. I switched off 42 of them, one at a time; 20 failed no test. Most of those
were then measured in virtual time on eleven single-model workloads near or beyond capacity, with round trips of 4 ms and one message in 100
delayed by 10 ms on average. The figures are those of the new tests, seed 1.

| Kept | Without it | With it | Test |
|---|---|---|---|
| A critical request stops searching after 24 refusals | 3.27 attempts at 90% load with 16 gateways | 2.83 | `NoisyNetworkTest` |
| An attempt that expired too late for another is not repeated | 3.18 | 2.83 | `NoisyNetworkTest` |
| A probe may take 25 ms before the leader is told | 27 reports of healthy workers in 10 s | 1 | `NoisyNetworkTest` |
| One sample moves a mean by a bounded factor | 99.90% in time, 4 ms model with a 100 ms deadline | 99.96% | `NoisyNetworkTest` |
| An overload lasts at least 250 ms | 99.80% | 99.96% | `NoisyNetworkTest` |
| The wait at the gateway follows the response time | 623 fallbacks in a surge of 10 times the capacity | 239 | `NoisyNetworkTest` |
| A shallow queue grows with the slots | 99.7% of the capacity with 16 slots | 100% | `NoisyNetworkTest` |
| Only loads that add a quarter suspend the overload state | Median 3,205 ms beside one load at a time | 200 ms | `NoisyNetworkTest` |
| Replicas with a reserve have a subset of their own | 39% served within the reserve, 20 gateways | Over 99% | `SubsetTest` |
| The retry budget grows with the slots; and by 10/s | 32 of 100 lost attempts retried; a light model loses requests | 82; none | `HedgingTest` |
| The only replica may be tried again after a failure | The request waits for its deadline | A result | `HedgingTest` |
| At most six executions | 40 attempts when all workers are silent | 6 | `HedgingTest` |
| A new measurement replaces a mean that refuses everything | Short timeouts stay refused after a stall | Served | `AdmissionTest` |
| A model that has never loaded takes the pool's load time, up to 3 s | A request waits for a load that cannot fit | Refused at once | `AdmissionTest` |

| Removed | Measured |
|---|---|
| A backlog must shrink by an eighth | No figure changed |
| An overload lasts at least four executions | 99.64% instead of 99.79% served for a 600 ms model at 90% load, and no fallbacks instead of 0.04% |

In `core/slots`, 7 of 13 rules failed no test. `WorkerSlotsTest` now has five of them.

| Rule | Without it | With it |
|---|---|---|
| Slot time is remembered for 200 ms | A model that had the worker to itself gets 1 start in 10 s beside a second | About 490 |
| An equal replica preempts only when it is a quantum behind | 2,466 preemptions in 10 s | At most 200 |
| A queue is limited in length; and in bytes | 99 attempts; 128 MiB | 32; 16 MiB |
| One sample is at most four times the mean | One pause of 5 s makes a 10 ms model look like 634 ms | Under 15 ms |
| A queue's second attempt gets the second free slot (`NoisyNetworkTest`) | 99.87% in time | 99.96% |
| Other models' queues count in a replica's wait (see below) | Month-end with bursts of ten, eight seeds: receipt p99 65.0 ms, small models 88 ms. Bulk p95 beside an overloaded model: 1,081 ms | 64.2 and 93 ms; 1,046 ms |

Four more rules gained nothing in virtual time, and were removed in 6e0b776 and 22c4233: a late start notice revives an overdue attempt; the accepted wait doubles with each
refusal while no queue is known; a backoff of its own after `NOT_READY`; and the last row above. I restored them. In dense `month-end` at scale 0.1 on a shared machine, the receipt p99 of
second 18 was 75, 79 and 89 ms without them, and 40 ms in one run of the same build with the earlier routing, quota and slot classes. That does not show which rule matters, or that any does. `DispatchRulesTest` shows what each does.
With them restored (3aba087), second 18 had 55 ms, but the surge's first second had 86 ms. The four seconds in which the surge starts model processes were slower than before in all five runs, so that probably has another cause.

I noticed, and left, that a model at 90 to 95% load with bursts of 10 to 20 has 4% refused although its deadline has room: such backlogs last
long enough to count as an overload.

## Size

The aim was a fifth fewer lines and half the thresholds. Both were missed. Lines are physical; code omits comments, imports and blank lines.
Thresholds are named numeric constants, fields of the thresholds records, and inline numbers other than 0 and 1. The detector of slow
gateways, which moved to `core/gateway`, is in no column.

| | 0.2.1 | After the first pass | Now |
|---|---|---|---|
| `core/routing`: lines; code | 3,370; 2,482 | 4,049; 2,850 | 4,031; 2,847 |
| Named + inline thresholds | 48 + 57 | 59 + 41 | 62 + 35 |
| Of the named ones, in `RoutingThresholds` | 0 | 35 | 48 |
| Largest class cycle | 24 | 3 | 4 |
| `core/quota`: lines; code | 2,265; 1,710 | 2,187; 1,573 | 2,118; 1,516 |
| Named + inline thresholds | 54 + 37 | 19 + 26 | 19 + 26 |

The first pass removed about 300 lines, and slow replicas, progress, overruns, the quarantine, the canary, traces and outcomes by digest added more.
The second found that three quarters of the untested rules had a gain, and that the others were a line or two each. Documenting thresholds in the
record took most of those lines back. A much smaller package would have to drop a feature or a measured gain. Deriving unrelated thresholds from
one another because their values are close would make the count smaller and the code less clear.

The tests' `VirtualPool` and `SimulatedGateway` and the gateway's warm-up construct `Router` themselves. That is one constructor call with a stub for
the lease and the tokens. `GatewayCore` would need a simulated leader to grant a lease, and the simulator already runs that combination.
