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

## Cheaper refusals

| Option | Why not, or why |
|---|---|
| The proxy refuses by itself, from the gateways' recent verdicts | Not built. Only a gateway knows the tokens, the reserve and a tenant's share, so the proxy would refuse some requests that fit. It would also have to report its refusals for the usage counts, and would lose them in a crash |
| **The gateway reduces a connection's first window from 64 to 2 KiB for a second after a refusal** | It needs no change in any HTTP/2 client. A large request waited for a window anyway. A body that is not waiting for admission gets the rest of the usual window |
| **The proxy does the same to its caller, with 8 KiB, and relays the first 4 KiB at once** | The gateway takes that head only after admission, and the caller then gets its window. Before an older gateway or a load balancer, the head is taken at once, and the call proceeds as before |

The load was 3,000 gRPC requests/s with a median of 150 KB, against a quota of 200, through one proxy with TLS, for 20 s.

| Set-up | Refusal p99, ms | Cores of the generator; the proxy; the gateways | Body bytes that the proxy relayed, GB |
|---|---|---|---|
| Eight CPUs of a 32-core VM, new proxy, gateways with a window of 64 KiB | 8.0, 13.7 | 1.16, 1.21; 1.12, 1.14; 1.72, 1.88 | 3.5, 3.3 |
| The same with a window of 2 KiB | 5.8, 3.6, 3.2, 3.9 | 0.73 to 0.80; 0.84 to 0.92; 1.56 to 1.73 | 1.6 to 2.0 |
| Eight CPUs that other work saturated, release 0.5.0 | 2,112 | 0.63; 0.90; 0.83 | Not comparable |
| The same, both changes | 28 | 0.60; 0.79; 0.94 | 1.6 |

Goodput was the quota in every run but that of 0.5.0, which had 96% of it and relayed only 21,800 of 59,881 requests. The last two rows are one run each, and the other work varied. The first two rows were meant to compare
proxies too, but `bench --installation` starts the proxies from its own installation. So the gain of the proxy's change by itself was not measured.

A small request's refusal costs as much as before, and so does a large one over HTTP/1.1, which has no window. Shedding therefore still frees little CPU time in the relays of `ledger-scale`.
