# A reserve at the gateway

With TLS and real payloads, a surge of 0.5 to 8 MB invoices made 33% of 0.1 to 2 MB receipts miss 180 ms, with no fault,
and an invoice's refusal took 2 s. One event loop read and decrypted every byte, and admission followed the last one, so a
quota bounded neither. This replaces "When to admit" in [gateway-containment.md](gateway-containment.md).

"Quiet" figures are from a 32-core AMD EPYC machine that ran nothing else; "busy" ones from 12 CPUs of one whose other
CPUs were saturated. They are single runs unless a cell has several.

## Which thread reads a connection

The model is known only after the first bytes, so a connection cannot be given its thread when it is accepted. It moves:
Netty can deregister a channel and register it with another loop, TLS state included.

| Design | Result |
|---|---|
| One loop, with reads of large bodies throttled (0.2.1; `--io-threads 0 --critical-io-threads 0`) | The figures above. It throttled critical bodies too. |
| Shared I/O loops, on which connections with critical calls are never throttled (`--critical-io-threads 0`) | `month-end-production` over gRPC: receipt p99 43.2 ms; above 55 ms in 12 of 80 seconds |
| Separate loops for critical and other models, the latter at a lower thread priority (chosen) | 43.2 ms; above 55 ms in 6 seconds |
| Every connection on an I/O loop | Not built. It adds four thread wake-ups to each 2 KiB request, which now has none. |

That is one quiet run each at scale 0.25, where the gateways are far from saturated, and the first had four times the
other's stolen time. So the measurement favours separate loops only weakly; they were also chosen because critical calls
then proceed while the bulk loops are blocked (`ConnectionPlacementTest`). Both rows are in use: a connection that mixes models goes to a bulk loop once a fifth of its bytes are not
critical, and is exempt from throttling there. Connections with only small calls stay on the routing loop.

## Admission before the body

The first plan took the quota token at the head and gave it back if the sender stalled. That breaks `rate × T + burst`:
the bucket refills while the token is out, and a borrowed token has no bucket to return to. Checking for a token at the
head and taking it at the last byte would admit several uploads per token under overload.

So incomplete bodies may hold only half of the gateway's share of the burst (`UploadPermits`). A call beyond that is
admitted at its last byte, or refused at its head while an earlier refusal's pushback lasts. The permit of a body that
never completes is withheld for so long that such senders use 1% of the rate. The first version had a quarter of the burst,
which is two permits at 40 requests/s, and remembered a refusal for half of its pushback.

HTTP/2 streams used to start with an 8 MiB window. They now start with 64 KiB and get more on admission, which costs a
request above that size one round trip. Non-critical uploads of a connection share 2 MiB. On one gRPC channel of a Python client, 500 KB receipts had a p50 of 21 and 22 ms beside twelve 4 MB
uploads, 17 and 18 ms with those on another channel, and 14 ms alone (busy, plaintext).

Until 3103b38 the other uploads also got no window while a critical one was in progress. With TLS and that same load, on a busy
machine, alternating, the pause gained nothing, so it was removed. The bytes that a critical call waits behind were granted before it began.

| Receipts' p50, ms | With the pause | Without |
|---|---|---|
| Loopback | 14.6, 13.6, 14.6, 13.3 | 14.5, 14.2, 14.9, 11.9 |
| Client's link limited to 1 Gbit/s | 30.2, 30.5, 30.1, 30.2 | 30.3, 28.9, 29.3, 29.3 |

HTTP/1.1 has no way to stop a body short of closing the connection, so a refused one is still decrypted, on a bulk loop.

## Handshakes

They run on loops of their own, one per iteration, newest first within each client address. A connection that closes while
it waits costs no cryptography.

| `benchmarks/haproxy/stall.py`, two CPUs | 0.2.1 (busy) | HAProxy (busy) | Now (quiet) |
|---|---|---|---|
| Receipts in time after a stall of 3 s; of 20 s | 5.5 s; over 10 s | 1.0 s; 1.25 s | 1.0 s; 1.0 s |
| A new client's first reply beside 2,000 handshakes/s, p99 | Over 1 s | 60, 125 ms | 55 ms |

BoringSSL came in at the same time, and the two were not measured apart.

## Cost per byte

| Part of relaying 200 KB, TLS on both sides | µs | Source |
|---|---|---|
| AES-128-GCM, twice | 52 | 0.14 s/GiB each |
| Kernel, loopback TCP in and out | About 180 | 90 for the link's side in [node-links.md](node-links.md) |
| Roofline | About 230, or 4,300/s | |
| HAProxy | 370 to 410 | Quiet |
| This gateway, once compiled | 500 to 610 | Quiet |

The profile is flat (busy, gRPC): kernel 45%, of which scheduling and wake-ups are nearly half; copies 11%; BoringSSL 9%;
the allocator 3%; no Java method above 1%. Netty's TLS handler and HTTP/2 codec copy each byte four times between the
socket and the body, where HAProxy copies it twice. Sharing the decrypted buffers would save one copy, about 4%, but a
client could then pin 256 KiB with each small frame, so it was not done. With the I/O on the routing thread, one CPU
relayed 1,594 gRPC and 1,819 REST requests a second against 1,283 to 1,807 and 1,637 to 1,840: the hand-overs are not the gap.

On one CPU the compilers and the background warm-up take 30 to 40% for the first minute (1,101/s, later 1,807/s).

On four CPUs the first run reached 2,600 to 3,300/s with only 2.3 of them busy (HAProxy: 8,400 to 9,300). Its six workers
hash every payload, and are the suspected limit. On a busy machine a request costs 2.2 to 2.3 ms of CPU in the model process and
0.45 to 0.5 ms in the worker, so 9,000/s would need 25 CPUs behind the gateway. The four-CPU run was not repeated.

### A second profile, by call stack

`perf record -g` with `-XX:+PreserveFramePointer`, one busy CPU, after compilation:

| Share of the gateway's CPU time, % | gRPC | REST |
|---|---|---|
| Kernel | 43 | 47 |
| Of which `finish_task_switch`; the gRPC load had 3.6 context switches per request | 10 | 12 |
| BoringSSL, and `memmove`, mostly on its behalf | 15 | 16 |
| Copy into the body | 2.6 | 3.7 |
| Copies in the HTTP/2 decoder's cumulation buffer | 5.2 | |
| Copy before encryption, now removed | 3.9 | 4.6 |

The batch's headers were heap buffers. That made the whole composite buffer non-direct, and `SslHandler` copied each record.

`SslHandler` also calls `nioBufferCount` for each record, and a slice answers by traversing the whole buffer that it was
taken from. Each tensor is a slice of the body, so a request cost records × tensors × chunks, on a loop that other models
share. `Link` now takes the memory regions once, and writes each fragment as a flat buffer. Flattening only the fragments
still traversed the nested buffer once for each.

| Gateway's CPU time, TLS, busy, both builds at the same time, three runs | Before | After |
|---|---|---|
| 30 MB in 1,000 tensors, REST, ms | 5,070; 6,170; 7,940 (deadline missed) | 60; 80; 80 |
| 8 MB in 1,000 tensors, ms | 495; 610; 805 | 35; 40; 70 |
| 60 MB in one tensor, ms | 173; 190; 200 | 120; 127; 153 |
| 200 KB, the JVM's copy routines, % of samples, REST | 8.0; 8.8; 8.5 | 3.4; 4.3; 4.1 |
| The same, gRPC | 11.7; 11.7; 11.9 | 6.5; 7.4; 8.3 |
| 200 KB, µs, REST | 552; 553; 555 | 519; 530; 724 |
| The same, gRPC | 555; 591; 592 | 533; 647; 801 |

The requests with 1,000 tensors ended with a 4xx status after the change. The totals for 200 KB show no gain: the noise
exceeds it, and the newer process had run for only a minute. Three minutes after its start, with less load on the machine, it
alternated with HAProxy on the same CPU: 340 to 348 µs per gRPC request against 355 to 386, and 341 to 380 per REST request
against 330 to 367. The older build was not in that series, so it does not show that this change closed the gap.

Two changes made no difference above the noise, and were dropped: compacting the HTTP/2 cumulation buffer before it grows,
and a write high-water mark of 256 KiB on payload links. `SslHandler` encrypts only that far ahead of the socket, so the
latter should save system calls, but each stalled link would hold more memory outside the budget.

Compilation was the largest remaining cost: 30 s after its start on one CPU, the gateway took 1,300 to 1,500 µs per request.
[gateway-warm-up.md](gateway-warm-up.md) has what was done about it.

### One change at a time

Five compiled gateways of one pool and HAProxy shared a CPU of a busy machine, and took turns of 1 s. CPU µs per 200 KB request,
median and range of seven turns:

| | gRPC | REST | Context switches per request | Kept |
|---|---|---|---|---|
| HAProxy | 444 (413 to 508) | 370 (340 to 598) | 0.7 | |
| Before | 283 (260 to 510) | 305 (235 to 512) | 3.3 | |
| HTTP/2 frames decoded where they were read | 270 (246 to 364) | 272 (224 to 377) | 3.3 | Yes |
| That, and a write high-water mark of 320 KiB | 320 (272 to 391) | 313 (294 to 491) | 4.4 | No |
| That, without the batching of an iteration's routing tasks | 273 (253 to 357) | 293 (249 to 370) | 6.4 | Yes, as it is less code |
| That, with less inlining | 302 (232 to 385) | 257 (224 to 412) | 3.3 | Yes |

The first change does not touch REST, so that column shows the noise: no difference between the gateways exceeds it. The change is
kept for the profile, in which the two copies that it avoids were 4% of the samples. The copy into the body (2 to 3%) remains,
because a body that shared the read buffers could hold many times its size. So the gap to HAProxy in the earlier runs was
not copies. It was unfinished compilation, the background warm-up (11% of a saturated CPU for a minute), and workers that hashed slowly.

## Results

| | 0.2.1 | Now |
|---|---|---|
| `month-end-production --scale 0.25`, REST: receipt p99, worst second (quiet, 88af8d8) | Not run | 39.1 ms, 65 ms; none missed; invoice windows met |
| The same over gRPC | Not run | 43.2 ms, 94 ms (goal: 80); none missed; invoice windows met |
| 0.1 to 2 MB receipts beside a surge of 0.5 to 8 MB invoices, TLS (busy) | 33% missed | None of 1,751 in either of two runs; p99 51 and 47 ms, 43 and 52 ms before the surge |
| Refusal of 4 MB at three times the quota, p99, gRPC; REST (first version, quiet) | 453 ms (busy) | 34; 40 ms, and 83% of the quota admitted |
| The same with more permits, large requests in the warm-up, and 30 s of it in place of 20 (busy) | | 13; 6.5 ms, and the whole quota |

The three changes of the last row were not measured apart. The gateway's peak was 798 MiB resident under floods of 30 KB to
30 MB requests for four models at once.

### Small requests

2 KiB in plaintext with the gateway pinned to one CPU, busy, both releases at the same time. CPU µs per request, three runs:

| | 0.2.1 | Now |
|---|---|---|
| gRPC results, saturated | 67, 55, 49 | 49, 47, 48 |
| REST results, saturated | 62, 64, 46 | 63, 59, 53 |
| gRPC results at 2,500/s | 67, 67, 70 | 83, 70, 78 |
| gRPC refusals | 5.6, 8.5, 4.0 | 6.1, 4.9, 6.4 |
| REST refusals | 23, 24, 30 | 32, 35, 28 |

A second series of this release was up to twice as slow, so only the last row is likely to be more than noise. A flood of
refusals moved to a bulk loop, and each crossed to the routing loop and back, which cost about a quarter more on a single CPU.

### Refusals moved whole connections

In dense `month-end` a gateway took 260 µs per attempt, against 187 in 0.2.1. I suspected the background warm-up, allocation and
the 1 ms clock. One gateway on two CPUs, with 2,600 requests/s and invoices 9% above their quota, reproduced it (busy, one run each):

| | µs per attempt | Routing thread, % of a CPU | Bulk threads | Wake-ups/s |
|---|---|---|---|---|
| 0.2.1 | 118 | 27 | | 3,800 |
| 3f813fa, at the same time | 194 | 37 | 12 | 6,500 |
| Refusals do not count towards a move (76ae7fa), on a busier machine | 147 | 35 | 0.2 | 3,900 |

Two refusals in a row moved a connection to a bulk loop, so any model above its quota kept its connections there, and each
admitted call changed threads four times. A wake-up costs 20 to 40 µs on this virtual machine. Small refusals now stay on the
routing loop, where `ReadScheduler` bounds them as it did in 0.2.1. The profile then had the shape of 0.2.1's.

A second cause showed in short runs. A new connection starts on a bulk loop, and left it only at a sweep, every 250 ms, at which
no write was pending. It now moves at its second call. CPU µs per request in turns of 1 s on one busy CPU, plaintext:

| | 0.2.1 | Moved by the sweep | 0.2.1, second series | Moved at the second call (7a4fe86) |
|---|---|---|---|---|
| gRPC results, saturated | 26, 22, 22 | 36, 29, 28 | 17, 21, 24, 22 | 20, 25, 30, 26 |
| gRPC results at 2,500/s | 52, 68, 64, 56 | 73, 76, 97, 60 | 60, 72, 64, 61 | 80, 77, 64, 64 |
| REST results | 46, 40, 35 | 54, 51, 43 | 33, 32, 43, 51 | 36, 28, 33, 38 |
| gRPC refusals | 3.8, 5.1, 4.4 | 8.6, 9.1, 11 | 3.4, 3.4, 6.3, 3.5 | 5.9, 4.1, 7.4, 4.0 |
| REST refusals | 18, 33, 19 | 24, 33, 29 | 20, 15, 25, 16 | 19, 16, 25 |

REST is level with 0.2.1, and gRPC still costs 10 to 20% more. Its profile is flat, and a result now carries its trace.
With TLS, where the runs start after the move, a result at 2,500/s cost 80 to 120 µs against 100 to 112.

Beside a flood of small refusals, the critical model's p50 rose and its p99 fell. Two CPUs, busy, four alternating runs, ms:

| 500 critical requests/s beside | Floods on bulk loops (3f813fa) | On the routing loop (7a4fe86) |
|---|---|---|
| gRPC refusals, 64 connections | p50 1.8 to 3.3, p99 18 to 35; 202,000 to 248,000 refusals/s | p50 4.0 to 5.4, p99 10 to 17; 142,000 to 222,000 |
| REST refusals, 1,024 connections | p50 1.5 to 1.8, p99 24 to 47; 48,000 to 75,000 | p50 2.2 to 2.5, p99 12 to 21; 33,000 to 48,000 |

The cost is that a flood uses one CPU where it used two.

## Single late receipts

Over REST, about one receipt in 2,000 took 80 to 200 ms while its neighbours took 33, and one missed its deadline. I suspected large JSON
bodies, but 6.6 MB took 50 ms, and the late ones had 20 to 800 KB. Two in the access log had spent the time before their only attempt or in its transfer.
The machine's congestion control is BBR, and with Reno there were none. My explanation is that the last ACK of a body is delayed until
the reply, and that BBR takes this for a slow link and paces a later body accordingly; I took no packet trace. The gateway now sets
`TCP_QUICKACK` after each read of a body above 32 KiB.

| 350 receipts/s, TLS, MTU 1,500, busy; a row's runs at the same time | Isolated receipts above 80 ms |
|---|---|
| BBR; Reno | 17 of 20,900; 0 |
| BBR; `TCP_QUICKACK` for large bodies; for every read (a much busier machine) | 6 of 12,600; 2 of 10,300, both 82 ms; 0 of 11,800 |
| BBR; `TCP_QUICKACK` for large bodies (e07c0b6) | 25 of 20,900; 0. The p99.9 was 94 and 51 ms |

Setting it for every read would add a system call and a packet to each 2 KiB request. Connections with only bodies of 6 to 32 KiB were not
measured. `ConnectionPlacementTest.largeBodyIsAcknowledgedWithoutDelay` checks the socket's option; its effect shows only in timing.

## Traps

- A promise belongs to the loop that created it, so a connection moves only when it has no write pending. A channel that
  closes between two loops fires no `channelInactive`.
- Netty's epoll listener accepts one connection per iteration, whatever `maxMessagesPerRead` says, because it compares the
  descriptor with the bytes it expected. The kernel's backlog then made "newest first" oldest first. A test of the order
  found that; the test of abandoned connections had passed.
- After a half-close Netty 4.2.21 removes the socket from epoll but believes it is still there, so a reply that does not
  fit the socket's buffer was cut off. `RestConnection` registers the channel again before it writes.
- A closed client and a half-closed one both send FIN. The first four bytes of the reply are written ahead, and a reset in
  answer to them cancels the call.
- A connection age of 30 s rebalances well, but Python's h2 drops its open streams at any GOAWAY, so such clients would
  have lost requests in a healthy pool. Connections are now retired when another gateway starts, and otherwise after 30 minutes.
- An early refusal ends with RST_STREAM, and Netty closes a connection after 200 of those in 30 s if its builder takes it for
  a server, as it does when given its own `Http2Connection`. The new Java client lost calls that way; that of 0.2.1 does not.
- Closing a listener resets the connections in its backlog. `IP_MINTTL` makes the kernel drop new SYNs first, at that time [for 2 ms](bugs/drain-loses-new-connection.md).
