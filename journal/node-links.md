# Links between nodes: TLS, large payloads and handshakes

## Problem

At 44d2798 a gateway had one link to each worker, on its routing loop, and the worker read all links on its own one loop.
With TLS, sending 200 KB cost the routing loop 0.25 ms, so about 4,000 invoices a second left nothing for receipts. A receipt's
fragments also queued behind an invoice's on the same connection. Handshakes ran on the same loops: dialling a 4,000-worker pool
stopped the routing loop for 3 s at a time. A `Cancel` could overtake its own large `Dispatch`, and was then ignored.

## Separating the traffic

| Option | Verdict |
|---|---|
| Every link on an I/O loop | Not built. A 2 KiB request would pay two thread hand-overs each way. One costs the routing thread about 20 µs on these virtual machines (table below), more than sending the request. |
| The header on the main link, and the payload beside it | Not built. It keeps the order, but the receiver must join the two and hold back later messages. |
| Extra links that join the worker's session through a token | Not built. It needs a handshake of its own, for the sake of one case: a small request with a large result. |
| An extra link per priority that is a session of its own (**chosen**) | Everything about an attempt uses the link of its `Dispatch`, so order needs no rule. The worker's dispatch code is unchanged. A model that has once returned a large result uses that link from then on. |

The preamble names the priority, so the worker moves the connection to the right loop before it reads a frame. Critical payloads stay on the
worker's own loop, which has the highest priority; the others go to a loop that ranks with the shared slots. The critical link is dialled
when a worker lists a critical replica. The others are dialled by their first request, which waits for the handshake: dialling them all
would triple the 160,000 connections of a 4,000-worker pool.

A cancelled request's input may still wait for a slow link, after the gateway's buffer budget has stopped counting it. It is then dropped, and an expired
`Dispatch` without a payload goes in its place. Making up the worker's refusal at the gateway would be simpler, but the router would take it as a sign of life.

## Cost per byte

`benchmarks/links/run`: one saturated link on loopback, each end with its role's JVM options. Three runs each, side by side on twelve CPUs of a
busy machine. CPU µs per request; the 44d2798 gateway's total includes compilation that had not finished.

| | Routing thread | Whole gateway | Worker |
|---|---|---|---|
| 2 KiB plaintext, 44d2798 | 13.7 to 14.0 | 14.1 to 14.6 | 22 to 23 |
| now | 11.1 to 12.0 | 11.5 to 12.4 | 19 to 20 |
| 2 KiB TLS, 44d2798 | 15.4 to 15.7 | 21 to 35 | 28 to 29 |
| now | 14.6 to 15.5 | 15.0 to 15.8 | 26 to 27 |
| 200 KB TLS, 44d2798 | 239 to 251 | 356 to 387 | 355 to 389 |
| now | 20 to 21 | 163 to 176 | 195 to 199 |
| 2 MB TLS, 44d2798 | 2,017 to 2,195 | 2,465 to 3,038 | 3,024 to 3,397 |
| now | 42 to 62 | 1,628 to 1,837 | 1,741 to 2,324 |
| 200 KB plaintext, 44d2798 | 92 to 99 | 93 to 101 | 81 to 85 |
| now | 14 to 16 | **125 to 142** | **126 to 143** |

The plaintext 2 KiB path did not change, so its difference is the machine's: those two rows ran one after the other. Large plaintext payloads
cost 40 to 60 µs more in all, for the wake-ups of a second thread; that is the price of the separation.

**Roofline.** AES-128-GCM runs at 9.6 GB/s on one core here (`openssl speed`), which is 21 µs for 200 KB. A profile of the gateway's 165 µs:

| Part | µs | Could go |
|---|---|---|
| Kernel, on the I/O thread: one `writev`, loopback's receive path, waking the reader | 77 | Only with kernel TLS or zero-copy sends; these kernels have no kernel TLS |
| BoringSSL | 35 | No |
| Waking the two threads, on the routing thread | 19 | Under load, when they are awake anyway |
| Java, mostly `SslHandler` for 13 records | 21 | At most half |
| One copy out of BoringSSL's buffer, and `malloc` | 10 | Not through its API |

**What each change gained**, in single runs of 200 KB on a busier machine: BoringSSL alone took the gateway from 523 to 257 µs and the worker
from 532 to 244. I expected as much again from removing the copies (one into each fragment, up to two in the receiver's cumulation) and from
256 KiB fragments and reads. They gave 232 and 248: they just pay for the extra thread. Pooling the worker's large buffers
(`io.netty.allocator.lowMemory=false`) changed nothing, and is off.

The copy from the worker into a model process still runs on the worker's loop, one socket buffer (208 KiB) at a time. Shared memory
would save two copies; I estimate 0.25 ms per MB, and did not build or measure it.

## Handshakes

Every TLS connection between nodes begins on one handshake loop per process, and moves to its own loop afterwards. Delegating only
`SslHandler`'s tasks would have left key exchange and signatures on the loops.

`benchmarks/links/run tls mesh=5600` dials as many links as a gateway has in a 4,000-worker pool, all to one process. Three runs each:

| | Time, s | CPU time of the routing loop, s | Its longest wait, ms | Memory, MiB |
|---|---|---|---|---|
| 44d2798 | 17.7 to 26.2 | 14.8 to 19.0 | 2,764 to 3,806 | 74 to 115 |
| A handshake loop that admits 256 at a time | 26.3 to 33.4 | 3.0 to 3.9 | 87 to 311 | 128 to 140 |
| Also one new dial per iteration of that loop (**chosen**) | 7.4 to 8.5 | 1.4 to 1.7 | 13 to 19 | 76 to 83 |

I had argued that dials need no bound, because one thread is a bound. The second row shows otherwise: the dialler began 5,600 handshakes, was
then too slow to finish any within a second, and the listener shed them. A count of permits would be held by dead peers, and would need a
timeout. Starting one dial after each round of I/O needs no number. The last row also reads the peer's role before the connection moves.
No pool of 4,000 real workers has run with this code.

## What else could block a loop

| Cause | Now |
|---|---|
| A log line, with standard error blocked: every receipt missed | A queue of 4,096 lines and a writer thread. Logback's `AsyncAppender` drops lines without saying so. |
| Three `stat` calls for each TLS connection, and one for the admin token | `WatchedFiles` polls once a second on its own thread. |
| One resolver thread, so that one slow name delayed every dial | One lookup per host at a time, on up to 64 threads. |

The JVM's own warnings still go straight to standard error. The transfer loop does file I/O on purpose, and serves no request.

## Workers that change their address

A rolling update failed 321 of 458 requests. The JVM kept the old address for 30 s, and the new worker was ready as soon as it had a policy, so
the update went on to the next one. Nodes now cache no lookups, and a worker is ready when it has a link from every registered gateway. One dead
gateway would then stop every update until it is removed, so a majority suffices after 10 s. With both changes, 0 of 406 failed; I did not run
them separately. An old address may also belong to another worker by now, so the gateway checks the id in the replica table.
