# A gateway on several cores

## Problem

One thread served the sockets, codecs, routing and links of all small requests. A gateway answered 39,000 to 41,000 no-op gRPC
requests a second on four cores, no more than on one. The goals were HAProxy's rate on one core, and 3.2 times that on four.

All figures are from a 32-core Xeon VM (2.1 GHz) on which other work ran. Runs of one build differ by about 10%, so variants ran as
separate processes and took turns. Real workers cost more than the gateway, so `EchoWorkers` stands in for them; the gateway, its
controller, lease and quota are real. Requests have 128 bytes unless stated, and the end of every result was checked.

## What the routing thread cost

A profile of 20 µs per request: HTTP/2 30%, codecs 20%, the front end's call 8%, the router with lease and quota 28%, the links
13%, and only 5% of all that in the kernel. So a thread that keeps just the router could at best give 3.5 times the rate, and less
once the other parts became faster.

## Designs

| Design | Assessment |
|---|---|
| **One routing thread, with batched hand-overs** (chosen) | Quotas, the lease's check, hedging and the one reply stay on one thread, unchanged. Measured below. |
| A lock around the router | Not built. The serial part is the same, its state would move between caches for each batch, and a preempted bulk thread would hold up critical requests. |
| Shards by model | Not built. One busy model still gets one thread, and the shards share the links to workers. |
| Shards by worker | Not built. A hedge, and every request for a model with few replicas, has to cross shards, and each shard's admission sees a part of the capacity. |
| A whole router per thread | Not built. It scales linearly, but is the same as more gateways: links, quota shares, demand reports and home subsets multiply. Starting more gateways gives that without new code. |

| Step, on three cores, with `PerMethodTrapLimit=1` | Routing thread, µs | Requests/s |
|---|---|---|
| Everything on it | 14 to 16 | 53,000 to 63,000 |
| Client connections on call loops; 3 workers | 7.1, 7.5 | 116,000, 122,000 |
| The same with 100 workers | 8.4, 8.4 | 106,000, 107,000 |
| Also call links; 3 workers | 5.9, 6.1 | 124,000, 126,000 |
| The same with 100 workers | 6.1, 6.1 | 116,000, 117,000 |

- **Two hand-overs instead of four.** A small call on another loop decodes its inputs before admission, and sends both together. After a
  refusal its connection asks first again, so a flood is not decoded.
- **`TaskPipe`** passes up to 32 tasks with one queue operation and one wake-up. The target takes 128 per pipe and iteration. Critical
  connections have loops, and so pipes, of their own; Netty's single task queue would have put them behind a flood.
- **Call links** take encoding, TLS and system calls off the routing thread. Moving the main links between loops would need a protocol
  to keep their order, so a saturated gateway dials one more link to each worker that it uses, as it does for payloads. A pool whose
  gateways are not saturated has none. They stay open afterwards. Critical attempts keep the main link.
- **Only while saturated.** A wake-up costs 20 to 40 µs here, more than a small request. The loops start when the routing thread uses 70% of a CPU and sleeps
  less than 400 times a second, and stop when all of them together use less than 1.25 CPUs. The first version started at 85% alone. That was
  wrong both ways: collections and stolen time kept a saturated thread below it, and at 5,000 requests/s over TLS a thread can reach it with
  most of its capacity left. Stopping at half of the request rate that started them was rejected: a stall at a low rate would have left them on for good.
  The limit of 1.25 CPUs did so too, so the sockets now also [return in groups](poll-coalescing.md#the-call-loops-stayed-on).

## Result

| No-op gRPC, three runs | Requests/s | CPU µs per request |
|---|---|---|
| Before, one core | 42,500 to 43,200 | 21.3 to 22.1 |
| Before, four cores | 39,000 to 41,400 | 24.1 to 25.2 |
| HAProxy, one core | 59,100 to 72,800 | 11.3 to 12.6 |
| Now, one core | 70,800 to 73,700 | 12.7 to 12.9 |
| Now, four cores | 144,000 to 155,000 | 15.6 to 16.1, of which 5.3 on the routing thread |

The one-core gain includes the new HTTP/2 server and codecs. Another load shared the generators' CPUs during part of the four-core runs.

Four cores give 2.1 times HAProxy's rate, not 3.2. The limit is 5.3 µs on the routing thread and 0.7 µs of young collections, which
allows 167,000 requests/s; the goal needs 4.4 µs. That thread's profile is flat: no method has more than 7%, and hash maps have 11% together.
These runs had a young generation of 32 MiB. Two runs with the present 96 MiB gave 161,000 and 175,000.

## Many open calls

With 30 ms of service time, two cores and an open-loop flood, thousands of calls are open. Young collections then took 30% of the time,
promoted nearly every call, and led to full collections of 130 ms. Single runs of 4 s, beside 1,000 critical requests/s on another connection:

| | Bulk results/s at 60,000 offered; at 100,000 to 200,000 | Critical requests in time |
|---|---|---|
| First version | 52,000; 48,000 to 51,000 | 98.4 to 99.5% |
| No reads while the pipe to the routing thread is backed up | 55,000; 52,000 | 98.6 to 100% |
| Also 96 MiB of young space in place of 32, for 64 MiB more memory | 60,000; 73,000 to 74,000 | 97.9% in one run, 100% in three |

I expected the pipe to hold the calls, so the second row gained less than I thought. The late critical requests probably met full collections, which remain possible.

## The lean path

| Change | Share of the saturated profile, before and after |
|---|---|
| A timer wheel in place of Netty's heap of futures | 3.9% in `schedule` and `cancel`; 0.8% |
| Clocks read once per message or batch (`EventClock`) | 5.5%; 3.0% |
| One buffer and one pipeline write for a link's frames, and a dispatch's texts encoded once | 8.5%; 5% |
| No capturing lambdas in `Call`, `Attempt` and the tensor checks | 15.0 µs per request; 12.8 µs, minutes later |
| One buffer reservation per small call, and no shared counter | Not measured by itself; no lock shows in the four-core profile |

Netty's `LongObjectHashMap` took 4% of the routing thread: with consecutive keys, each removal scans the whole run of entries.

The JVM options that keep a surge from discarding compiled code ([surge-cpu.md](surge-cpu.md)) are the largest remaining cost:

| Options, one core, an intermediate build, four runs | µs per request | C2's CPU time, s |
|---|---|---|
| As shipped | 19.6 to 21.8 | 4.8 |
| HotSpot's inlining limits | 15.8 to 17.5 | 10.9 |
| `PerMethodTrapLimit=1`, `PerBytecodeTrapLimit=1` | 14.0 to 16.3 | 4.3 |
| HotSpot's defaults for both | 13.3 to 14.0 | 9.3 |

They stay, because the main job runs at low rates, where trap limits of 1 gained nothing (139 µs against 136 to 143).

## Low rates

With TLS, 100 workers and 2,900 requests/s of 2 KiB, the routing thread took 151 to 154 µs per request before and 136 to 143 µs after.
I had expected system calls to dominate, but the kernel has 24%. Every part takes about eight times as long as under saturation, which
suggests cold caches; the VM has no counters to confirm it. TLS has 16%, Netty's pipeline about 12%, and routing with the codecs 25%.

A worker's loop at 200 requests/s is as flat: about half is the link, of which the kernel has two fifths. Two ideas were not built:

- Links without Netty's pipeline and `SslHandler` would save an estimated 15% of that loop.
- Waiting up to a millisecond to share wake-ups would add latency, and a loop that lacks CPU time batches by itself.
