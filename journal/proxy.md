# The proxy

Stock clients lost every request that a paused gateway held, and no configuration of theirs helps. The proxy puts the Java
client's routing ([gateway-selection.md](gateway-selection.md)) behind the gateways' protocol. That routing now handles whole
HTTP/2 requests, so one code path serves gRPC, REST and the Java client.

| Decision | Reason |
|---|---|
| Keep the whole body, then send it | A hedge needs it again. It is kept in pooled chunks of 64 KiB; only the model's name and `timeout` are read from it |
| Learn a model's deadline, priority and fallback from its readiness reply, with the caller's key | The proxy holds no secret. Before gateways sent these, it assumed 10 s: hedges waited 250 ms, and the worst second's p99 was 281 ms |
| Use a discovered gateway only after it has confirmed its cluster and id | An advertised loopback address can be anything where the proxy runs, even the proxy |
| Move a caller's connection to the thread of its model's priority | A call then changes no thread, and the critical thread reads no bulk bodies. Not measured by itself |
| Relay each message of a gRPC call other than inference as a call of its own | Server reflection works without streams to a gateway |
| Never retry an overload | Its callers may already do so |

## Faults

`gateway-faults` at scale 0.25 on a quiet 32-core machine, at 8dc33ad: three runs with the proxy, and one with plain gRPC
clients between them.

| | Plain gRPC | Proxy |
|---|---|---|
| Receipts in time (goal 99.99%) | 99.408% | 99.997, 100, 100% |
| Receipt p99 (goal 50 ms) | 81.7 | 45.7, 42.6, 43.8 |
| Worst second (goal 120 ms) | Infinite | 148, 90, 90 |
| Small models in time (goal 99.9%) | 99.45% | 100, 99.99, 99.98% |
| Invoices per second (goal 1,193) | 1,251 | 1,155, 1,180, 1,214 |
| P3: slow quota refusals | Held | 359, held, 251 |

The 148 ms came two seconds after the worker faults, before any gateway fault. The invoices' figures are a fault of the
proxy: it ended 4,500 to 7,100 calls itself in each run, because of the limit on stream resets that f29f262 removes. This
scenario was not run again at this scale.

That scenario's invoices, 420 MB/s through one proxy, also nearly fill the one thread that read, encrypted and sent them.
`--bulk-threads` now take the last two steps. The invoices alone, with a quota that allows 91.7%, on saturated shared CPUs:

| Bulk threads | Busiest thread | Results | Share of the time in which the gateways waited for a CPU |
|---|---|---|---|
| 0 | 93, 89% | 82, 85% | Not recorded, 10% |
| 2 | 72, 53%, not recorded | 54, 89, 47% | Not recorded, 27, 43% |

The threads shorten the busiest one's work, but these runs are too noisy to show what that gains. In each but the best, 4 to 14
requests got no reply in time, most likely because their bodies had not been read. A body that is incomplete at the
deadline is now refused; that was tested, and not run under this load.

`benchmarks/proxy/run.py faults restart`, one run on the same machine, with four threads each of unmodified
`tritonclient.grpc`, `tritonclient.http` and curl. A thread that waits sends nothing, so the losses are a lower bound.

| Requests without a result | Proxy | HAProxy with TLS |
|---|---|---|
| A gateway paused, slowed, killed and partitioned | 0 of 13,422; at most 105 ms | 13 of 11,869, without any reply |
| A rolling restart of every gateway | 0 of 12,075 | 0 of 11,672 |

On a machine at a load average of 60, the proxy gave 3 and 1 of them a `DEADLINE` fallback, and HAProxy 1 in the restart.

`soak --scale 0.05 --protocol proxy` at 6acad0a, 30 minutes with 98 faults, on shared CPUs at a load average of 50 to 110: 4 of
269,806 receipts missed (99.9985%; plain clients: 99.74%), and all seven promises held.

## Cost

`run.py cost` at 8dc33ad: a model without compute time, TLS to the gateways, HAProxy 2.6 on two threads. Three alternating
runs of 4 s. The host withheld about a core on average. h2load sends each 10 ms of load as one burst, so most of the added
latency is the wait within a burst. "Direct" goes to one gateway, and the others to four.

| | Direct: p99, ms | Proxy: p99; CPU, µs | HAProxy: p99; CPU, µs |
|---|---|---|---|
| gRPC, 2 KiB, 3,000/s | 3.7, 6.6, 3.2 | 7.9, 4.9, 4.6; 91 to 107 | 205, 141, 112; 255 to 299 |
| REST, 2 KiB, 3,000/s | 3.2, 4.4, 4.4 | 5.3, 6.1, 5.7; 87 to 92 | 5.7, 5.4, 6.3; 113 to 121 |
| gRPC, 100 KB, 750/s | 3.9, 4.7, 4.1 | 6.6, 6.5, 6.4; 337 to 360 | 19.8, 21.6, 17.9; 753 to 797 |

The medians of the p99 are 1.1, 1.3 and 2.4 ms above the direct ones, which misses the goal of 1 ms. HAProxy's gRPC figures
include a handshake to each gateway for each new client connection. The proxy had 144 MiB resident (peak 165; HAProxy 26), and made 0.02% extra attempts.

`run.py overload`, three runs on the busy machine: 200 receipts/s of 100 KB beside a flood of 4 MiB requests over their quota,
through one process. Every receipt got a result. Their p99 was 56 to 79 ms alone and 59 to 68 ms beside the flood through the proxy, and
48 to 105 and 83 to 106 ms through HAProxy with TLS on both sides. When a new
pool first gets 16 such requests at once, none is answered within 2 s. A new proxy before a used pool does not show that, and
the cause was not found.

## One gRPC client

`run.py clients`, in the same conditions as `cost`: CPU µs per request of the whole process, with TLS.

| | Java client | grpc-java 1.85 |
|---|---|---|
| 2 KiB, 10,000/s | 86, 72, 87 | 113, 137, 110 |
| 2 KiB, 3,000/s | 160, 158, 147 | 202, 240, 175 |
| 100 KB, 750/s | 407, 480, 287 | 607, 727, 387 |

At 10,000/s, near the one gateway's limit, grpc-java had the better p99 (4 to 15 ms against 33 ms to over the timeout); the cause was not found.
The product keeps its own client: it takes a quarter less CPU, and grpc-java can neither relay REST nor ping within milliseconds.
Two small senders remain, and were not timed. The load generator's reads frames, so it sees a second reply and shares no code with what it
checks. The gateway's warm-up cannot use the client module, whose tests depend on the gateway.
