# One target layout and one reconciler for pinned replicas

## Problem

Four mechanisms changed pinned replicas: greedy rules for free capacity, a search for chains of moves with its plan, a
rebalancer, and rollouts. Each planned on the replicas that existed, and none saw the steps that another was still waiting
for. Four bugs came from that, and each had a patch that would have added one more exception:
[a drain during a move](bugs/drain-during-move-preempts-reserve.md), [a delayed move](bugs/delayed-move-becomes-preemption.md),
[a blocked rollout](bugs/blocked-rollout-repins-successor.md), and [slots that waited for a replica](bugs/critical-slots-wait-for-replica.md).

## Options

1. **The four patches.** Not built. Each teaches one mechanism about one other.
2. **No pending steps: plan everything again in each round.** Not built. Priority order would book capacity implicitly, but
   600 waiting reserves would each rank 1,000 workers 40 times a second, and a half-done move would have to be found again.
3. **Releases as planned steps too.** Not built. Which surplus replica should go depends on which worker returned last and
   which load ended first, so it is decided when it is safe. A release only frees capacity, so it needs no booking.
4. **One list of pending steps, booked into one layout in each round.** Chosen.

`Reconciler` builds a `TargetLayout` from the pinned replicas and books the pending steps in order. Booking is also the
validation: a step whose worker, reserve or capacity has gone is dropped, and those that depend on it then fail the same check.
`ReserveGrowth` (free capacity, successors), `ReserveRepair` (moves, preemption) and `ReserveBalancer` (surplus, zones) add steps to that
layout, and `StepExecutor` applies those that are due. `ReserveAdmission` builds the same layout for a proposed change or drain, and calls
the same `completeReserves`. The [search for chains](placement-repacking.md) and the [costs of workers](placement-packing.md) are kept.
The check of totals in `ReserveCheck` stays in front of it, because it also covers the memory of a new version.

The code did not shrink: 1,933 lines became about 2,750, which include the spreading of slots over zones, labels and long chains.

## Recovery of a critical reserve

`benchmarks/placement/run.sh zone-loss` kills one of three zones. These are seconds of virtual time, with loads of 3.5 s, from one seed.
"Full" is the share of the remaining replica limit that 20 other reserves take.

| Workers, full | 0.4.0 | First version | Final |
|---|---|---|---|
| 60 or 399; 30% or 60% | 3.60 | 3.60 | 3.60 |
| 399, 95% | 3.65, 53 preempted | **7.75**, 51 preempted | 3.65, 53 preempted |
| 3,999, 30% | 3.65 | 3.65 | 3.65 |
| 3,999, 60% | 3.65 | **7.60** | **7.60** |
| 3,999, 95% | 10.40, 579 preempted | 7.40, 353 preempted | 7.40, 533 preempted |

- **The first version was slower in a full pool.** It withdrew the other reserves' steps for the critical one, and then found moves
  into the capacity that this freed. Those reserves ended as short as with a preemption, and the critical one waited for two loads.
  When not every reserve fits, moves now use only capacity that nobody has booked.
- That gave 3.85 s. My guess for the remaining 0.2 s was that shares moved to replicas that were still loading. Preempting the slots
  together with the replica removed it.
- **At 3,999 workers and 60%, 38 of 533 replicas wait for a move.** All reserves fit there, so nothing may be preempted. I first blamed
  the sample of workers, and counting only workers with a free slot changed nothing. The other reserves fill the workers without a
  critical replica first, in both versions; I did not find out why 0.4.0 left a few more of them with room. No cost keeps room for a
  failover. Standby replicas do not either, because a pinned replica evicts them.

A later run of the same benchmark, with the planner of release 0.5.0, no longer showed the second load. At 3,999 workers, the reserve was restored after
3.60 s at 30% and at 60%, and after 3.90 s at 95%, with 540 replicas preempted. Which change caused that was not traced.

## Cost of a round

Every round visited every model about five times, and every revision sorted them all. `OrderedModels` now keeps the order, and the set of
active models: those with a reserve, demand or pending work. Standby replicas are planned for 1,000 of the others in each pass.

`benchmarks/placement/run.sh rounds 10 600 2 50000` has 4,000 workers, 602 reserved models with traffic, and 50,000 without a reserve, of
which 500 have traffic. These are wall times in ms, from one run of 0.4.0 and two of the new version, on three shared CPUs.

| Phase | 0.4.0: median, p99 | Active models only: median, p99 |
|---|---|---|
| Steady | 99, 141 | 16 to 19, 59 to 60 |
| Surge | 99, 135 | 20 to 21, 66 to 72 |
| A tenth of the workers killed | 103, 142 | 18 to 21, 64 |
| Rollout | 102, 182 | 22, 69 to 70 |
| Before the 50,000 are added | 9 to 10, 42 to 47 | 15 to 18, 102 to 117 |

The last row is worse. Those runs shared their CPUs with the simulator or a build, and started 15 to 30% more loads, because
[visiting models no longer uses up a round](bugs/scanning-starves-loads.md). The rest of the profile is flat: the reconciler has 27%, demand 30%, standby replicas 13%
and the scans of the workers 13%. Of the reconciler's part, 10 points went into copying the workers of reserves that lacked nothing, which it now skips.
The first round of a new leader, and the first after 50,000 models are added, still visit every model, and take 0.6 to 1.1 s.

## The checkers

The bench's check of P6 accepted the recorded samples of the drain bug on 0.4.0, for a reason that I had not expected: the victim was
only unpinned, and any ready replica counted. It now counts pinned ones, and excuses a preemption only if a worker is lost and
`PreemptionCheck` finds neither free capacity nor a chain of moves. The simulator's checker rejects a preemption whose victim could have moved.
It cannot require a lost worker, because its operator's changes skip admission on purpose.

## Limits

- Admission does not count on capacity that a replica frees by leaving a worker that its selector excludes. A change that swaps the
  selectors of two models in a full pool is refused, although it could be done in two changes.
- A search that runs out of visits refuses a drain and a critical reserve. It accepts another reserve whose totals fit, since that can preempt nothing.
