# The gateway's CPU time per request

The goals are 50,000 results/s (20 µs) and 120,000 refusals/s (8.3 µs) per core, and no more CPU than HAProxy.
[gateway-front-end.md](gateway-front-end.md) missed most of them. All figures are for 2 KiB over loopback, on 32-core
AMD EPYC VMs.

## Measuring on a busy machine

Alternating runs of one build differed by a factor of three, because the host took up to half of the CPU time. What
worked: one cluster per variant, all gateways pinned to the same CPU and loaded at the same time, and the CPU time of their
threads without the JIT compiler's. Absolute figures still drifted by a third, but the ratios held within about 3%.
"Side by side" below means this, with three to five runs of 2 s.

The first profile showed 85% in the C2 compiler. A gateway compiles for tens of seconds after a new kind of load starts,
and a short benchmark charges that to the requests. `benchmarks/gateway/run.py` now warms up until the compiler is nearly idle.

## Roofline

| Case | System calls per request | Floor |
|---|---|---|
| HTTP/1.1 refusal | One `recv`, one `send` that wakes the client | 14.5 to 17 µs: a C program that only reads and sends a constant. HAProxy needs 12 to 15. |
| HTTP/1.1 result | The same, and a share of the link's write and read | About 20 µs, by the kernel's share of the profile |
| HTTP/2, saturated | Shared by the streams of one read | 1 to 2 µs in the kernel for a refusal, 4 to 6 for a result |
| Any protocol at 2,500/s | Little is shared, and caches are cold after each sleep | 24 to 48 µs for the C program |

On loopback the sender also runs the receiver's TCP code, and waking an idle virtual CPU was 20% of a refusal's profile.
No server reaches either goal over HTTP/1.1 here. Only multiplexing does.

## Changes, each side by side against the state before it

| Change | Gain by itself | Kept |
|---|---|---|
| Small HTTP/2 replies of one loop iteration share a buffer and a promise (`Http2ReplyBatch`) | gRPC results 17%, refusals 19%, at 2,500/s 5% | Yes |
| REST over HTTP/2 | Against HTTP/1.1 in the table below: half the CPU time of a result, a third of a refusal's | Yes |
| A `BYTES` tensor of one plain JSON string gets no second pass and no copy | 4 MiB: 25 and 28 ms became 18 and 22 (alternating). 2 KiB: 4 to 12%, with the next two rows | Yes |
| The end of that string is searched component by component | 4 MiB: 4 to 15% | Yes |
| Splitting `FrontendCall` and `RestConnection` | None: HTTP/1.1 refusals and binary results within 5% either way | Yes |
| io_uring (commit 92f8445) | HTTP/1.1 results 11% less, refusals 8% less; gRPC 7 to 18% more; at 2,500/s HTTP/1.1 equal and gRPC 10% more | No |
| io_uring with multishot receive and a buffer ring | The same within 5% | No |
| Without `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | gRPC 13 to 16%, HTTP/1.1 0 to 6% | No |
| Transparent huge pages and compact object headers | 2% | No |
| No Netty recycler | 0 to 4% | No |
| HTTP/1.1 replies written at the end of the iteration | None in the C program (14.5 to 17.3 against 14.9 to 16.5 µs) | No |

- I expected io_uring to be the large gain. It removes the entry into the kernel, but the time is in TCP and in the wake-up,
  and Netty's io_uring channel costs more in Java. The Java client uses gRPC, so it would make the main path slower, and
  containers would still need epoll.
- The trap limits also turn intrinsics off. For example, every capturing lambda is then allocated by a call into the JVM
  (4% of the profile). They stay, because without them a surge discards the compiled request path ([surge-cpu.md](surge-cpu.md)).
- The reply batch uses the codec's own HPACK encoder. Precomputed header blocks would skip the table size update that a
  client's `SETTINGS` can require, and HPACK is 2% of a result.
- REST over HTTP/2 is on the gRPC port, which already has the limits for streams. ALPN on the REST port would have moved
  existing clients to HTTP/2 unasked. A REST refusal has a body, and a body is subject to flow control: a client with a
  closed window could have made the gateway hold one per stream without a reservation. Such a refusal now has no body.

### Second round

Two processes of each variant, six runs of 1.5 s, on a busy machine. Two processes of one variant differed by up to 4%.

| Change | Gain by itself | Kept |
|---|---|---|
| No capturing lambdas in `FrontendCall`'s steps and `NodeLoop`'s timers | gRPC results 7%, REST over HTTP/2 2 to 5%, HTTP/1.1 none | Yes |
| One pass over a JSON string for its end and its escapes | REST over HTTP/2 3%, HTTP/1.1 1.5%; 6.6% of the profile became 3.0% | Yes |
| The JDK's UTF-8 encoder for protobuf texts | Within the spread; 3.9% of the profile became 2.0% | Yes |
| No flush after each HTTP/2 read, only at the end of the iteration | Results 0 to 4%; refusals cost 4 to 9% more | No |
| `-XX:-C1ProfileBranches` in place of the trap limits | 5 to 6% (one process each) | No |

- I expected C2 to prune no branch without a branch profile, and to keep its intrinsics. It still prunes, probably from the
  interpreter's counts, and type checks trap too. In the 15 s from the surge of `month-end-standby` (scale 0.1, one gateway) it logged
  about 30 deoptimizations, against 39 without any flag and 3 with the trap limits.
- Not tried: a timer queue of primitive deadlines. The three timers are now 4% of a gRPC result, and every node would depend on it.
- HTTP/1.1 parsing is not the gap to HAProxy: it is 4% of a result and 6% of a refusal. The kernel has 49% and 67%, mostly
  in the `send` that wakes the client. Of a refusal, 5% is the `ReadScheduler`'s `epoll_ctl`. The rest of the profile is flat.

## Result

`run.py saturated`, `paced` and `sizes` at the same time on separate CPUs of an otherwise idle VM, commits 54bf53e and
3a4826e alternately, three runs each of 1 to 1.5 s, with the warm-up cut to five rounds. HAProxy is from the runs of 3a4826e.

| Thousand requests/s on one core | 54bf53e | 3a4826e | HAProxy |
|---|---|---|---|
| gRPC results | 39, 45, 46 | 52, 41, 47 | 36, 35, 43 |
| REST results, HTTP/2 | | 45, 48, 46 | 62, 85, 71 |
| REST results, HTTP/1.1 JSON | 22, 25, 29 | 27, 24, 27 | 32, 32, 37 |
| REST results, HTTP/1.1 binary | 22, 27, 32 | 23, 19, 19 | 28, 32, 29 |
| gRPC refusals | 182, 202, 190 | 186, 231, 225 | |
| REST refusals, HTTP/2 | | 155, 171, 163 | 161, 159, 181 |
| REST refusals, HTTP/1.1 JSON | 46, 40, 45 | 55, 50, 56 | 83, 76, 82 |

The gain for gRPC results is within the spread here. Binary results over HTTP/1.1 look slower, but side by side they cost
the same (new over old: 0.97, 0.97, 0.99, 1.05, 0.96). I suspect compilation that the short warm-up left over; that is not shown.

| CPU µs per request, 3a4826e / HAProxy | gRPC | HTTP/1.1 binary | HTTP/1.1 JSON |
|---|---|---|---|
| 2,500/s | 48 / 43, 64 / 54, 56 / 54 | 59 / 53, 56 / 48, 59 / 53 | 56 / 56, 58 / 50, 61 / 53 |
| 20,000/s | 28 / 31, 27 / 29, 28 / 36 | 43 / 41, 36 / 30, 45 / 45 | 46 / 36, 40 / 33, 44 / 34 |

Refusals meet their goal over HTTP/2. Results miss theirs by 6 to 8% at the median over HTTP/2, and by half or more over
HTTP/1.1. The gateway needs less CPU than HAProxy only for gRPC at 20,000/s and above.

After the second round: `run.py saturated --seconds 1.5` at 18186b7, and again at 7297a3b beside `run.py paced --seconds 2.5` on
other CPUs. No other cluster ran, but builds may have. Both programs varied by up to 2x, so these runs cannot show the round's gains.

| Thousand requests/s on one core | Gateway, 18186b7 | HAProxy | Gateway, 7297a3b | HAProxy |
|---|---|---|---|---|
| gRPC results | 52, 49, 49 | 28, 23, 30 | 49, 43, 63 | 36, 22, 38 |
| REST results, HTTP/2 | 40, 50, 42 | 61, 80, 54 | 56, 38, 54 | 73, 48, 59 |
| REST results, HTTP/1.1 JSON | 20, 24, 21 | 21, 28, 31 | 29, 19, 17 | 29, 16, 25 |
| REST results, HTTP/1.1 binary | 22, 15, 17 | 23, 22, 15 | 29, 21, 31 | 31, 16, 25 |
| gRPC refusals | 141, 260, 247 | | 238, 208, 152 | |
| REST refusals, HTTP/2 | 97, 173, 93 | 153, 129, 116 | 99, 146, 180 | 88, 103, 103 |
| REST refusals, HTTP/1.1 JSON | 31, 48, 36 | 34, 68, 44 | 35, 44, 38 | 36, 55, 40 |
| REST refusals, HTTP/1.1 binary | 45, 53, 47 | 55, 70, 42 | 45, 56, 37 | 59, 52, 56 |

| CPU µs per request, 7297a3b / HAProxy | gRPC | HTTP/1.1 binary | HTTP/1.1 JSON |
|---|---|---|---|
| 2,500/s | 66 / 56, 66 / 64, 69 / 61 | 82 / 64, 78 / 61, 75 / 67 | 74 / 57, 77 / 57, 71 / 56 |
| 20,000/s offered | 27 / 36, 25 / 35, 21 / 34 | 46 / 58, 45 / 55, 58 / 67 | 50 / 59, 47 / 37, 46 / 44 |

The lag's timer ([slow-gateway.md](slow-gateway.md)) adds up to 100 wake-ups/s. Its cost at 2,500/s was not measured by itself.

A flood of 256 uploads of 4 MiB beside 12,288 small streams took a gateway to 586 MiB of resident memory (one run of 10 s).
All of those uploads were refused. The `ReadScheduler` had one queue, so an upload got a few reads and then waited for every
flooding connection, whose reads cost far more. Uploads now have a queue of their own. `run.py uploads`, both versions at the same
time on different CPUs of a busy machine, three runs each, beside 64 connections of refusals:

| | One queue | **Two queues** |
|---|---|---|
| Eight concurrent 4 MiB requests, p50 | 905, 851, 806 ms | 239, 238, 219 ms |
| Critical model, p50 | 3.9, 3.4, 3.3 ms | 4.6, 4.2, 4.0 ms |
| Critical model, p99 | 13.4, 11.0, 7.9 ms | 14.7, 13.7, 13.7 ms |
| Refusals/s | 108,000 to 125,000 | 76,000 to 89,000 |

## TLS

`run.py tls` at 07b8133 on the busy machine, TLS on the client's connections and on the links, three alternating runs,
handshakes excluded. CPU µs per request:

| | Plaintext | TLS |
|---|---|---|
| gRPC, 64 in flight | 34, 29, 28 | 37, 38, 36 |
| HTTP/1.1 binary, 64 in flight | 54, 52, 51 | 65, 78, 62 |
| gRPC at 2,500/s | 76, 74, 72 | 140, 124, 128 |

TLS costs about 8 µs for gRPC and 11 for HTTP/1.1. The last row probably overstates it: its median latency was lower with
TLS, which suggests that the handshakes spread h2load's bursts, so that fewer requests shared a wake-up. A 4 MiB gRPC request
took 11 to 12 ms of CPU time in place of 5 to 6. BoringSSL was not tried.

## Small and large requests

One request at a time, p50 in ms, from the same runs. The time includes the transfer to the model and its SHA-256.

| | gRPC | HTTP/1.1 binary | HTTP/1.1 JSON | Java client |
|---|---|---|---|---|
| 100 bytes, 3a4826e | 0.46, 0.45, 0.49 | 0.43, 0.43, 0.47 | 0.45, 0.42, 0.50 | 0.79, 1.12, 1.17 |
| 4 MiB, 54bf53e | 22, 19, 20 | 21, 19, 21 | 33, 27, 29 | 38, 34, 31 |
| 4 MiB, 3a4826e | 24, 20, 22 | 19, 18, 21 | 28, 27, 28 | 27, 32, 36 |

The Java client was the worst. It allocated, zeroed and filled a 4 MiB array before it sent a byte. A blocking call now
sends the tensors' own buffers (07b8133): 49, 28, 31 ms became 28, 24, 23, alternating on the busy machine, where gRPC
from h2load took 32, 21, 22. An asynchronous call still copies, because its caller may reuse the buffers. Pooled direct
buffers would serve both, but fail in an application with a small `-XX:MaxDirectMemorySize`.

## The HTTP/2 set-up stays in two places

`GatewayConnection` and `Http2ServerConnection` share about 20 lines: the handler's context, the first window update and
one flush per iteration. The only module below both is `api`, which model processes load and which has no Netty. The client
must not depend on `transport` (epoll, Micrometer, Bouncy Castle), and its tests depend on the gateway. A new module
would be longer than what it saves.
