# Warming a gateway up

A restarted gateway gets its full share of traffic at once, while its request path is neither loaded nor compiled.

| Option | Why not, or why |
|---|---|
| Requests to real workers | Uses slots and quota, and needs inputs that each model accepts. |
| The front end against an echo backend | Leaves the router and the links cold, and compiles calls to a backend class that never appears again. |
| A second front end, router and set of links on loopback, with stand-in workers (chosen) | The same classes as in service; only the coordination differs. Uses TLS if the node does. |

The warm-up has a loop of its own and runs while the gateway joins the pool. It ends after 12,000 batches or 3 s. Until the
gateway is first ready it refuses with `POLICY_STALE`, so clients that do not check readiness go elsewhere too.

`benchmarks/gateway/run.py start`: a gateway on two CPUs, its first second at 2,500 requests/s, alternating, on a 32-core
VM that was shared with other work.

| Warm-up | Ready after | p50 ms | p99 ms |
|---|---|---|---|
| None | 2.2 s | 104 | 489 |
| 3 s | 4.1 s | 3.6 | 30 |

One run each.

The time limit ends the warm-up on two CPUs, not the batch count, and C2 keeps compiling for some seconds. A longer limit
was not measured; it delays every start and rolling restart.
