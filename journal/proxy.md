# The proxy

Stock clients lost every request that a paused gateway held, and no configuration of theirs helps. The proxy puts the Java
client's routing ([gateway-selection.md](gateway-selection.md)) behind the gateways' protocol. That routing now handles whole
HTTP/2 requests, so one code path serves gRPC, REST and the Java client.

| Decision | Reason |
|---|---|
| Keep the whole body, then send it | A hedge needs it again. It is kept in pooled chunks of 64 KiB; only the model's name and `timeout` are read from it |
| Learn a model's deadline, priority and fallback from its readiness reply, with the caller's key | The proxy holds no secret. Before gateways sent these, it assumed 10 s: hedges waited 250 ms, and the worst second's p99 was 281 ms |
| Use a discovered gateway only after it has confirmed its cluster and id | An advertised loopback address can be anything where the proxy runs, even the proxy |
| Move a caller's connection to the thread of its model's priority | A call then changes no thread, and the critical thread reads no bulk bodies. At 3,000 calls/s it takes 173 to 204 µs of CPU per call, against 251 to 274 without (six alternating runs); the p99 is the same |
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
`--bulk-threads` now take the last two steps. Runs on saturated CPUs were too noisy to show a gain. On nine CPUs of their own, a
closed loop of 280 KB requests did, in three alternating runs:

| Bulk threads | Requests/s | MB/s | CPU per request, µs |
|---|---|---|---|
| 0 | 1,769, 1,629, 1,685 | 456 to 495 | 518, 567, 568 |
| 2 | 2,103, 2,140, 2,625 | 589 to 735 | 626, 634, 554 |

In the saturated runs, 4 to 14 requests got no reply in time, most likely because their bodies had not been read. A body that
is incomplete at the deadline is now refused, by a timer of its own; a sweep every 250 ms came too late for a receipt.

At 0795c87d, one run at scale 0.02 on 3 CPUs gave each of 22,077 requests one reply, and none of 415 quota refusals was slow. Its CPUs were saturated
after the worker's death and the gateway's pause: 115 of 6,050 receipts failed, which violates P2 and P6. That load is too small to reach the former limit
on stream resets, so that cause of the slow refusals stays inferred. Unread bodies were [confirmed](bugs/starved-proxy-replies-late.md) as a cause of late replies.

### What the worst seconds consist of

Two runs at scale 0.25 on 18 CPUs of a shared machine, with a temporary trace of every receipt above 48 ms. Neither had the CPUs
that the goals assume, and both missed them by far; both gave every request one reply.

- Pinned, the generator and three proxies get two CPUs. Receipts then waited up to 170 ms for their own upload.
- Unpinned, 98.1% were in time. Of 11,000 slow receipts with one attempt, the largest part of the delay was at the gateway for
  40%, in the model for 29%, in a queue for 28%, and in the proxy or on its connections for 3%. The misses cluster where CPUs
  ran out: the loads after the worker faults, a gateway's resumption, its restart, and its reconnection to 100 workers.
- By the thresholds, a pause costs a receipt its age so far, 30 ms of detection, and a second execution: about 100 ms.

At scale 0.1 on nine CPUs, one run each, 99.50% of the receipts were in time at 34a3302 and 99.61% at a2fcbf4, with a p99 of 142
and 115 ms. Most misses of both fell in the seconds in which the killed gateway started again.

## Results that do not fit

Twelve calls with 40 MB each way gave two results, because the proxy discarded those for which it had no buffer.

| Option | Why not, or why |
|---|---|
| Reserve the expected size of the result with the request | The first large result of a model is still lost |
| Let results exceed the limit | Small requests with large results would exhaust a sidecar's memory, and lose every call |
| **Withhold the stream's window, and let one result at a time exceed the limit** | The others wait at their gateways. The exception prevents a deadlock, since requests are released only after their results |

The bound is the limit, plus one result for critical models and one for the others, plus the first window of 1 MiB for each call in progress.

## Stock clients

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
runs of 4 s. The host withheld about a core on average. "Direct" goes to one gateway, and the others to four.

| | Direct: p99, ms | Proxy: p99; CPU, µs | HAProxy: p99; CPU, µs |
|---|---|---|---|
| gRPC, 2 KiB, 3,000/s | 3.7, 6.6, 3.2 | 7.9, 4.9, 4.6; 91 to 107 | 205, 141, 112; 255 to 299 |
| REST, 2 KiB, 3,000/s | 3.2, 4.4, 4.4 | 5.3, 6.1, 5.7; 87 to 92 | 5.7, 5.4, 6.3; 113 to 121 |
| gRPC, 100 KB, 750/s | 3.9, 4.7, 4.1 | 6.6, 6.5, 6.4; 337 to 360 | 19.8, 21.6, 17.9; 753 to 797 |

HAProxy's gRPC figures include a handshake to each gateway for each new client connection. The proxy had 144 MiB resident
(peak 165; HAProxy 26), and made 0.02% extra attempts.

That comparison was unfair. h2load sent each 10 ms of load as one burst, which the proxy's one thread took 3 ms to relay, while
TLS handshakes staggered the direct connections. Each connection now has a phase of its own. The same loads for 3 s, on nine
CPUs of a shared machine:

| | Direct: p50; p99, ms | Proxy: p50; p99; CPU, µs | Difference of the median p99 |
|---|---|---|---|
| gRPC, 2 KiB | 0.8; 2.6, 3.0, 2.9 | 1.6; 4.1, 3.4, 3.0; 199 to 204 | 0.5 |
| REST, 2 KiB | 0.7; 2.0, 2.6, 2.1 | 1.6; 3.3, 2.6, 3.8; 173 to 196 | 1.2 |
| gRPC, 100 KB | 2.2; 3.9, 3.4, 3.1 | 2.9; 4.7, 4.3, 4.4; 480 to 503 | 1.0 |

The code is no faster, and the runs differ by as much as the goal of 1 ms. Without bursts, nothing shares a system call, so
the CPU time doubles. The profile is flat. For 2 KiB in bursts, the socket writes take 30% (13% is waking the receiver),
epoll and reads 10%, and no Java method more than 2.1%. For 100 KB, the copies that could be avoided are about a tenth, or 40 µs.

`run.py overload`, three runs on the busy machine: 200 receipts/s of 100 KB beside a flood of 4 MiB requests over their quota,
through one process. Every receipt got a result. Their p99 was 56 to 79 ms alone and 59 to 68 ms beside the flood through the proxy, and
48 to 105 and 83 to 106 ms through HAProxy with TLS on both sides. When a new
pool first gets 16 such requests at once, none is answered within 2 s. A new proxy before a used pool does not show that. It was
later traced to [the synthetic model's warm-up](haproxy-comparison.md). At 758b3c5b, three new pools on 3 CPUs each answered all 16 through a new proxy, within 0.75 s.

## One gRPC client

`run.py clients`, in the same conditions as `cost`: CPU µs per request of the whole process, with TLS.

| | Java client | grpc-java 1.85 |
|---|---|---|
| 2 KiB, 10,000/s | 86, 72, 87 | 113, 137, 110 |
| 2 KiB, 3,000/s | 160, 158, 147 | 202, 240, 175 |
| 100 KB, 750/s | 407, 480, 287 | 607, 727, 387 |

At 10,000/s, near the one gateway's limit, grpc-java had the better p99 (4 to 15 ms against 33 ms to over the timeout); the cause was not found.
That difference did not repeat at 0795c87d, on 3 CPUs shared with the pool. In three alternating runs, the Java client's p99 was over the timeout, 65 and 44 ms,
and grpc-java's over the timeout, 62 and 441 ms. Both failed only in their first run. The script always gives the Java client the new, cold pool, which may explain the earlier timeout.
The product keeps its own client: it takes a quarter less CPU, and grpc-java can neither relay REST nor ping within milliseconds.

Two small senders remain. The load generator's was ported to the client's HTTP/2 handler, and sent 15,000 requests/s of 2 KiB
with TLS, in three alternating runs on busy CPUs. It took 65, 52 and 55 µs per request, against 52, 61 and 39. Relative to the
gateway's CPU time in the same run, which cancels the noise, that is 1.20, 1.39 and 1.30 against 0.97, 1.09 and 1.11. The
generator must not get slower, so the port was dropped. The gateway's warm-up cannot use the client module, whose tests depend on the gateway.

The two `BufferBudget`s, `RetryBudget`s and `JsonElements` share only their names. The gateway's budget is fair among models
and connections, and its retries refill with time; the runtime reads JSON with Gson into native memory, and the gateway with
Jackson into Netty's buffers.

## The cost in `ledger-scale`

At scale 0.25 on a saturated 32-core VM, three proxies used 2.7 cores at fbe65a62, or 108 µs per request. These shares are from a profile of 40 s of the surge.

| Part | Share | Floor for each request |
|---|---|---|
| Socket writes, with the receivers' wake-ups | 20% | Two, which the requests of one iteration share |
| Socket reads and `epoll` | 16% | Two reads and two wake-ups, shared likewise |
| TLS | 8% | One encryption of the body, whose mean is 20 KB |
| The check of every open call and stream every 5 ms | 8% | None while the calls are timely |
| HPACK | 6% | The tenant's name |
| Copies into the body's buffer and into frames | 9% | None of these two; the kernel's two copies remain |

The rest is flat. The critical thread slept once per 2.6 requests, and the shared one once per 12, because it waited for a CPU half of the time. Fewer system calls would therefore need longer waits.

`CheckSchedule` now visits a call only once it could be overdue, or when its connection is silent, and a connection visits its streams only while one has a large response. The tenant is sent as a literal, so the other headers
repeat and are encoded once. By the profile, those two changes can save at most 11%. Their gain was not measured: the comparison that was meant to show it ran the same proxy on both sides.
