# The rules of routing, one at a time

## Problem

Routing was one cycle of 24 classes with 136 constants, and several rules could be switched off without failing a test.

## Structure

`state` (thresholds, clocks, estimates), `health`, `selection` and `admission` are packages without a cycle. The largest cycle is the call's state machine: `Call`, `Attempt` and `ModelRoute`. What broke the
old one: strategies see a `ReplicaCriteria` and a `SlotReport` instead of calls and attempts, and a link calls its attempts through an interface.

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
| Time for the transfer of large inputs; the pause-aware clock | A needless hedge each | None | `HedgingTest` |

## Removed

| Rule | Measured |
|---|---|
| Avoid workers whose shared slots are over 70% reserved by others | Small models' p99 21.1 ms with it, 21.0 without: a refusal now says the same |
| Add a quarter of the service time's excess to a queue's wait; send a round trip before a slot is free; correct a slot's free time from the start notice | Receipt p99 within 1.1 ms on three workloads, and 3 ms either way with bursts |
| Take idle replicas in turn under light load | No gain was ever isolated (`shared-slots.md`) |
| Restart the overload interval after a gap in the arrivals | I could construct no case that it changes: a burst after a gap finds a shallow queue |
| Hedge every attempt of a replica that fails a probe | Each attempt has its own probe |
| A limit on waiting calls; a second timer for stalled loads; the extension of late timers | Covered by the limit on admitted calls, the leader's block and the pause-aware clock |

Two variants for standard requests gained nothing and were not kept: forgetting a report of busy slots sooner, and asking for a start where one attempt is expected ahead. The small models'
p99 was 27 ms either way. It is 40 ms if the busiest of them has ten replicas instead of 16, so that goal also depends on placement.

I removed the sixteenth of slack and the estimate for late attempts too, because the four workloads showed nothing. Two new tests, with 16 slots per replica and with varying request sizes, brought both back. So "no gain" above means on these workloads only.

## Size

The aim was a fifth fewer lines and half the thresholds. Both were missed. Without the detector of slow gateways, which moved to `core/gateway`:

| | 0.2.1 | Now |
|---|---|---|
| Lines; without comments, imports and blank lines | 3,370; 2,482 | 4,050; 2,850 |
| Named constants + inline numbers other than 0 and 1 | 48 + 57 | 59 (35 in `RoutingThresholds`) + 41 |
| Largest class cycle | 24 | 3 |

The removals saved about 300 lines. Slow replicas, progress, overruns, the quarantine, the canary, traces and outcomes by digest added more, and the packages cost imports and accessors. I stopped because each remaining rule
in the table above has a gain, and merging unrelated thresholds only because their values are close would make the count smaller and the code less clear.
