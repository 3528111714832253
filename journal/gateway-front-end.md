# The gateway's front end

All figures are from a 32-core VM that was shared with other work (load average 10 to 100), over loopback, without TLS.
Runs of one case differed by up to a factor of two. `benchmarks/gateway/run.py` reproduces them.

## Roofline

| Part of a request | Cost | Source |
|---|---|---|
| One `read` and one `write` that wakes the peer | About 14 µs | `perf`: 70% of a 20 µs REST refusal is kernel time, 21% the wake-up alone |
| Netty's HTTP/2 codec, system calls shared by a batch | 5 µs | An echo handler, measured before this work |
| The link to a worker | Another `write` and `read`, shared only by requests for the same worker | `perf`: 44% kernel time for gRPC results |

So gRPC can refuse about 200,000 requests/s per core. HTTP/1.1 has one request per connection in flight and nothing to
batch, which caps it near 70,000/s here whatever the server does. The goal of 120,000 REST refusals/s is above that cap;
HAProxy's built-in `http-request return` reaches 38,000 to 70,000/s.

## grpc-java or a handler on Netty

`run.py frontends`: no router, one core, 2 KiB, 128 in flight. grpc-java has its fastest settings (one epoll loop, direct
executor, no stubs) and does the same work. CPU µs per request (thousand requests/s):

| | Handler on Netty | grpc-java |
|---|---|---|
| Result | 7.6 (131) | 15.9 (63) |
| Refusal | 6.0 (162), 5.8 (167) | 11.7 (82), 11.6 (86) |

The handler halves the cost. It also sees a message while it arrives, so it can charge the bytes to a model and refuse
early; grpc-java delivers only whole messages. The price is the code for gRPC framing, metadata calls and reflection.

The generated protobuf parser is not used for inference. It copies tensors to the heap before admission, and 64 MiB of
packed varints can become 512 MiB, more than the heap. `ProtoReader` reads in place, and `CodecPropertiesTest` checks it
against the generated classes.

## The whole gateway against HAProxy

`run.py saturated`, one run, one core, 2 KiB, 256 in flight, four workers. CPU µs per request (thousand requests/s):

| | gRPC | REST binary | REST JSON |
|---|---|---|---|
| Gateway, results | 24.7 (39) | 45.4 (22) | 51.2 (19) |
| HAProxy, results | 45.0 (22) | 52.2 (19) | 47.9 (19) |
| Gateway, refusals | 5.9 (162) | 21.5 (48) | 22.3 (46) |
| HAProxy, refusals | | 21.8 (47) | 20.8 (49) |

Three later, alternating runs of 1 s were slower for both programs. They include the changes below and the JVM options
that turn off C2's uncommon traps; the cost of those options was not separated from the noise. Thousand requests/s:

| | gRPC | REST binary | REST JSON |
|---|---|---|---|
| Gateway, results | 26, 23, 32 | 17, 20, 20 | 16, 17, 19 |
| HAProxy, results | 21, 18, 20 | 16, 16, 13 | 19, 18, 19 |
| Gateway, refusals | 146, 111, 139 | 43, 53, 41 | 39, 36, 41 |
| HAProxy, refusals | | 39, 70, 39 | 41, 38, 39 |

The goal of 50,000 results/s is missed. With 12 slots in place of 128, fewer dispatches shared a system call, and a gRPC
result cost 39 µs.

`run.py paced`, one run, CPU µs per request. HAProxy has less to do: it neither parses tensors nor admits.

| Offered | gRPC | REST binary | REST JSON |
|---|---|---|---|
| 2,500/s: gateway / HAProxy | 64 / 59 | 67 / 56 | 75 / 61 |
| 20,000/s: gateway / HAProxy | 37 / 33 | 46 / 33 | 44 / 36 |

At 20,000/s offered, the gateway's 32 requests in flight carried only 12,500 to 14,900/s, because its workers add latency,
so that row is not at equal load. The gateway misses "no more CPU than HAProxy" by 9 to 22% at 2,500/s. Its profile is
flat: no Java method has more than 4%.

## Small and large requests

`run.py sizes`, one request at a time, p50 in ms (gateway CPU in ms):

| | gRPC | REST binary | REST JSON | Java client |
|---|---|---|---|---|
| 100 bytes | 0.77 | 0.63 | 0.71 | 1.24 |
| 4 MiB | 13.1 (6.3) | 15.0 (6.3) | 23.9 (15.5) | 19.8 |

One run, before the changes below. The time includes the model's SHA-256 of the input. The worst gap was JSON. The table was
not measured again afterwards, so the gains of the JSON change and of the client's larger write buffer are unknown.

| Change | Gain by itself |
|---|---|
| JSON strings without escapes are copied, not decoded and encoded | Decoding was 37% of the CPU time of a 4 MiB JSON request. |
| `-Dio.netty.allocator.lowMemory=false` | `perf` showed `allocateFallback`: with a heap up to 512 MiB, Netty allocates and zeroes each 64 KiB buffer anew. Front end alone, 4 MiB gRPC, alternating: 2.5, 2.8, 3.3 ms of CPU became 2.1, 2.1, 2.3. No change for REST or for 2 KiB. Peak memory rose by 56 MiB. |
| `-Dio.netty.allocator.type=pooled` | None seen (8.1 against 6.9 µs, one noisy pair). Not used. |
| No validation of HTTP/2 header characters | 3.8% of a refusal's profile; below the noise end to end. |

Large raw tensors are never made contiguous: the body is a list of 64 KiB chunks, and the batch for the worker shares them.

Not tried: writing a reply's three HTTP/2 frames as one buffer outside Netty's flow controller (the profile suggests 2 µs),
io_uring, and HTTP/2 on the REST port, which is the only way for REST to batch system calls.
[gateway-cpu.md](gateway-cpu.md) tries all three.
