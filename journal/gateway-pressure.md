# Shedding for a gateway's own lack of CPU time

## Problem

In `ledger-scale` at scale 0.25 on 30 saturated CPUs, the critical models of 1 ms lost a third of their requests to their deadline of 50 ms, while 75% of the standard requests were served.
Their time went into the gateways and proxies, which waited for a CPU half of the time. The limits of [overload-ranks.md](overload-ranks.md) follow only what workers report, and on a shared host the workers'
event loops outrank the gateways, so they report little.

## Attempt

A gateway took the median delay in transit of its critical attempts, beyond the fastest transit to each machine and a sixteenth of the slack, as a further pressure on the standard and bulk ranks of every machine.
It counted only while the routing loop ran or waited for a CPU for three quarters of the time, so that a noisy network would shed nothing.

In virtual time, with a delay that grows with the rate of dispatches, the critical requests in time rose from 20% to over 99.9%. On real processes, with the same models except the long tail, on three CPUs that other
work also used (one run for each cell, in this order):

| Set-up | Critical requests of 1 ms in time: without; with | Standard requests served: without; with |
|---|---|---|
| All roles share the CPUs, scale 0.03 | 50%; 77% | 7%; 15% |
| The gateway and the proxies share one CPU, the workers have another, scale 0.02 | 82%; 81% | 67%; 42% |
| The same again | 93%; 53% | 78%; 11% |

The other work varied from run to run, so no single pair is reliable. In the first pair both priorities gained, which points to a quieter host rather than to the rule.

## Why it was removed

I had assumed that a refused request costs the gateway and the proxy much less than a served one. It does not seem to: together they kept their CPU saturated, at 0.95 to 0.98, in all four runs of the second set-up, whether 11% or 78% of
the standard requests were served, and the proxies' part was highest in the run with the most refusals. So shedding at the gateway lost goodput and shortened no wait. It could help only where the freed workers
share the gateway's CPUs, which was not shown. To protect critical requests from a starved gateway, the proxy would have to refuse other requests before it sends them.

The code is in the commit "Shed other priorities when a starved gateway delays critical requests".
