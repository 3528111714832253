# The deterministic simulator

## The problem

The lease, the fence and the quotas fail only when several faults line up within a second or two. Real-process tests take a minute for a handful of faults, and cannot be replayed.

## Choices

| Choice | Alternative | Why |
|---|---|---|
| Raft is modelled as one log with deposed leaders | Running Ratis | Ratis has threads and real clocks. The production state machine still applies every command |
| One run in eight has workers, the router and the planner | Every run | Lease and quota bugs need no workers, and need many seeds. A seed has about 5,000 events, and 8 threads ran 200,000 seeds in 133 to 145 s on a busy machine |
| Check state after every event: no lease below the fence, shares add up to at most 1 | Check only replies | A stale lease is a violation even if no request happens to use it |
| One composite fault: a restart that reaches only stale gateways | Only independent faults | Independent faults did not find the planted `early_confirmation` in 1,000 seeds |
| Bugs are planted by changing clocks and messages | Switches in production code | Production code stays free of them |

## Planted bugs

Seeds with a violation, of 2,000: `skipped_lease_wait` 664, `early_share_raise` 531, `evicted_pinned_replica` 209, `unexpired_loan` 18, `early_confirmation` 14.

## What it found

| Finding | Frequency | Where |
|---|---|---|
| A forced removal shortened a running wait (P5) | 1 in 20,000 seeds | `approval-lease.md` |
| A force-removed gateway restarted into a stale majority (P5, P3) | 6 in 200,000 | `approval-lease.md` |
| A paused aggregator gained tokens from expired loans (P3) | 1 in 200,000, after three runs of that size without it | `quota-aggregation.md` |
| The planner cancelled a pinned load that had already reported ready (P6) | 1 in 200,000 | Fixed in the planner |
| With partial loans, light traffic was refused while its share was recalled over a 40 ms round trip (P6) | 3 in 3,000 | `quota-partial-loans.md` |
| A gateway that restarted during its forced removal held a lease below the fenced revision (P5) | 1 in 100,000, at 4314282; that seed fails at a837f8f too | `approval-lease.md` |

At 439d0c4, 300,000 seeds had no violation: 1,740 simulated hours, 5.6 million faults and 460 million requests.

The third shows that a clean run of 200,000 seeds is evidence, not proof. Its first scripted test also passed on the broken code, because the leader suspended the paused gateway and so emptied its bucket; the test now stops the controllers.

## False alarms

- The P6 check objected when a worker swapped an old digest for a ready new one while the reserve was already short. The swap takes nothing away.
- It also counted an eviction that was lost with its link, although the worker's next report listed the replica as ready.
- A modelled leader that was deposed, and had only workers connected, never noticed. Raft's heartbeats would have told it, and the model now has them.

## The gateway core

The simulator now runs `GatewayCore` instead of its own copy of the wiring. Its models fail, crash and stall, and its requests name versions, upload slowly, are cancelled or never end. That raised its line coverage of
`core/routing` from 82% to 96.9% (JaCoCo, 1,200 seeds).

At f9f4120, two of 100,000 seeds crashed the planner's prefetching on a halted canary. At 85e4e8f, 100,000 seeds had no violation.
