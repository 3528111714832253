# The approval lease and the revocation fence

## The problem

P5 says that no request sent after an acknowledged revocation gets a result from that digest. P7 says that serving outlasts every controller. A lease from the leader gives the first and breaks the second. No lease gives the second, and makes one paused gateway block every revocation for good.

The starting design had a lease that the leader or a majority of the gateways renews, and had been checked on paper only. This entry records what changed when it was built and simulated.

## Changes from the paper design

| Paper design | Problem | Now | Found by |
|---|---|---|---|
| The leader reconfirms incarnations, then waits one lease | Safe, but a restarted gateway can then only catch up from a majority that excludes itself. Two gateways have no such majority, and neither have four with one dead | The leader reconfirms at the **end** of the wait. Then any lease holder knows every fenced revision, so one of them is enough to catch up from | Reasoning |
| The set of gateways changes "one at a time" | Read as one gateway per change, 40 gateways need 40 fences, and each can take 4 s if one is dead | One change at a time, but of any size. The policy keeps the previous set until the change is fenced, and a fence needs both sets | Reasoning |
| Only the fenced revision is replicated | A new leader cannot know which gateways the unfenced revisions named | `previous_gateways` is in the policy | Reasoning |
| A lease runs to its end | A lease from the old set's majority can start after the new set's blocking set has applied a later revocation, and so outlast its wait | The majority's lease is derived again from the current members at each policy | Reasoning |
| Wait "one lease" | The leader's clock may be fast and the gateway's slow | 4 s × 1.01 / 0.99 | Reasoning |
| An operator forces a removal | See below | The gateway is only marked; the blocking set keeps its size | Simulation, twice |

Confirmations need no rounds of their own. Every message between gateways echoes the receiver's clock, and the lease starts at the majority-th largest echo.

## Forced removal: two wrong versions

1. The first version deleted the gateway from both sets. I believed that a stopped process cannot matter. One seed in 20,000 showed that it can: the gateway had confirmed a stale peer's lease shortly before it was stopped, and the smaller set's blocking set had already waited its 4 s.
2. The second restarted the wait at the removal. It passed the scripted test for that case, and failed 6 of 200,000 seeds, as P5 and as P3. The removed gateway restarted, caught up from stale peers that still listed it, and completed their majority.
3. The third marks the gateway as stopped. It counts as having applied every revision, but never toward a blocking set, whose size stays that of the whole set. So a forced removal completes only when every other gateway has confirmed. This needs an assumption that the simulator's operator now keeps and the manual states: the gateway stays stopped until it has left the list. No violation of this kind remained in 200,000 seeds.

## Lease length

A lease of 3 s would acknowledge sooner, but one of two gateways must ride out a leader failover on the leader's lease alone, and a paused leader costs about 3 s. 4 s still fits the limit of 5 s.

## Measurements

`benchmarks/coordination/revocation-time.sh N`: real processes, three controllers, 50 revocations with all gateways up and 3 with one paused. One run each, on a 32-core machine that was shared with other work (load average 60 to 150); the 40-gateway run had a raised scheduler weight.

| Gateways | `up` | All up: median / maximum | One paused |
|---|---|---|---|
| 4 | 8 s | 89 / 223 ms | 4.18, 4.16, 4.16 s |
| 40 | 11 s | 50 / 164 ms | 4.12, 4.14, 4.11 s |

In simulation, 64 gateways that start within 0.5 s all serve at 2.1 s (`GatewayPoolTest`).

## What is left

- With every controller down, the only gateway cannot restart, and one of two must restart within its peer's lease. Without durable state at the gateway, it cannot tell whether its earlier incarnation alone confirmed a revocation.
- A gateway that was removed (30 s of silence) is no longer dialed, so it cannot rejoin until a controller is back.

## A restart during a forced removal

Seed 69923 violated P5 at 4314282. The simulator ends its faults by starting every node, and so started a gateway that was declared stopped
but still listed, which the documented procedure forbids. That gateway got the policy and a lease, but had not reported to the new
leader. The leader removed it and fenced the removal without waiting for it.

The simulator could have kept the gateway stopped, but a service manager would make the same mistake. So a gateway now holds no lease while its
own policy declares it stopped; the leader clears that when it hears from the gateway. The procedure is still needed for a gateway that restarts
into a majority which has not applied the declaration.

## Explicit states

`ApprovalLease` has four states, and `ApprovalLeaseTest` checks 14 events in each. The state is derived when it is read, not stored: a timer that ends a lease could run late, after a result has been written. The two intervals for relaying the policy and the directory became one, and 14 constants became the 11 fields of `LeaseThresholds`.

The creation of a client key is fenced like a revocation. Before, a gateway that was cut off could answer 401 to an acknowledged key for one lease, and no client fails over on 401.
