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

## The first overload

At 6c6f393, dense `retry-storm` had a refusal p99 of 20 to 47 ms (goal 5), where two earlier runs had 5.6 and 4.4 ms. I suspected the
changes to quota loans. But cut into seconds, a run at a837f8f had 51,000 refusals above 5 ms in the storm's first 1.4 s, and about 80 a
second afterwards. The receipts' worst second was the same one. A log of compilations showed three causes:

- On one CPU and a shared second one, the 3 s ended after 2,000 to 4,600 results, of about 29,000. Live traffic then compiled the
  results' path, but nothing refused. So 70,000 refusals a second met C1's profiling code, and the compiler took the loop's CPU.
- The warm-up's stand-in refused without a quota manager. The first loan loaded 29 classes and discarded compiled code.
- For the first second, the aggregator did not report an overload, so every request at another gateway waited for its saturated loop.

| Option | Why not, or why |
|---|---|
| A longer time limit | Delays every start and rolling restart |
| The rest of the warm-up at nice 19 | Not built: a preempted thread would hold up the loop's safepoints |
| The rest with a pause of four times each batch's duration (chosen) | Takes 57 to 60 s in the dense tier, where the cluster is starting meanwhile |
| Two real quota managers in the warm-up (chosen) | They exchange serialized batches on one loop |
| Four refusals per grant count as four windows of overload (chosen) | Three windows instead of ten. In the simulator's flood, 1.5% of the requests wait instead of 3.7%; no kind of traffic lost accuracy |

The three were measured together, on the storm's first 6 s, one run each on the 32-core machine. In the first 2 s, refusals above 5 ms fell
from 55,500 to 1,650, and the receipts' worst second from 83 to 62 ms. The first run also logged compilations.

## Less to compile

Relaying 200 KB with TLS, C2 worked for 20 s, on 1,255 methods of which none was 2% of the code. On one saturated CPU, at a low
priority, that takes minutes. The trap limits keep it from pruning cold branches, so it inlined those too. With
`-XX:InlineSmallCode=1000 -XX:FreqInlineSize=100 -XX:MaxInlineLevel=9`, on a busy machine:

| | Default limits | These |
|---|---|---|
| C2's CPU time until idle, 200 KB with TLS, two runs, s | 20.7, 20.4 | 10.6, 9.5 |
| The same, 2 KiB in plaintext | 17.0, 13.8 | 7.4, 4.9 |
| Compiled, gRPC results of 2 KiB, µs | 21, 25, 27, 24 | 20, 25, 30, 26 |
| REST results | 42, 33, 35, 47 | 36, 28, 33, 38 |

The three limits were not measured apart. An ahead-of-time cache with method profiles was not tried for gateways.
