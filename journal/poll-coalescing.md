# A gateway's CPU time at moderate rates

## Problem

In `ledger-scale` at scale 0.25, three gateways used 5.3 cores for 25,000 requests/s: 213 µs per request, against 13 µs at saturation. The goal was half of that.

The runs are `ledger-scale --compute wait --size-scale 1/256` on a 32-core AMD EPYC VM, cut down to one zone and one gateway, with a constant invoice rate and no faults.
Other jobs used the VM's remaining CPUs. CPU times are from each thread's `schedstat`.

## The floor

A small request needs one read and one write on its client's connection, and one of each on a link. Only the client's side is shared by several requests, because a gateway spreads them over 15 to 45 links.

| Share of the gateways' profile at scale 0.25 | % |
|---|---|
| Kernel: sending, which includes the receiver's TCP code on one machine | 14 |
| Kernel: receiving, with its acknowledgements | 7 |
| Kernel: sleeping, and waking other threads | 15 |
| BoringSSL | 7 |
| Netty | 20 |
| Routing, tenants and quotas | 13 |
| The front end, protobuf and the policy's index | 12 |
| Compilers; garbage collection; the usage spool | 2; 1; 1 |

No method has more than 2%, and each is about ten times slower than at saturation. A C program on a busy VM of eight cores showed why. It timed 3,000 jumps that were scattered over 1,000 pages.

| Before each pass | µs per pass, with 4 KiB pages | With huge pages |
|---|---|---|
| The previous pass | 8 to 11 | 7 |
| A sleep of 300 µs | 100 to 110 | 75 to 86 |
| The same, with the thread pinned to its CPU | 107 to 133 | 69 to 89 |
| Spinning for about 300 µs, without a system call | | 39 to 48 |

So code goes cold within a fraction of a millisecond, even on a CPU that the thread keeps. I had expected migrations to be the cause, and pinning to cure it. The cost is the number of wake-ups times the
code that each one runs, and only fewer wake-ups reduce it much. The gateway of the last table woke 20,000 times a second for 8,000 requests.

## Each change by itself

One gateway at 5,000 requests/s without call loops, switched between the variants every 3.5 s. Each row has the cores of its three or four turns after the first 25 s.

| Variant | All loops | Routing thread | Wake-ups/s | Kept |
|---|---|---|---|---|
| Before | 1.12 to 1.22 | 0.65 to 0.67 | 6,300 | |
| Bodies above 32 KiB on the client's second connection | 1.03 to 1.10 | 0.71 | 4,100 | Yes |
| That, and 0.5 ms between the routing loop's polls | 0.93 to 0.98 | 0.61 to 0.63 | 3,600 | |
| That, and 1 ms | 0.91 to 0.98 | 0.57 to 0.60 | 3,300 | |
| That, and 2 ms on every loop of the gateway and the proxy, with one I/O loop of each kind for clients | 0.79 to 0.83 | 0.45 to 0.48 | 2,600 | On the routing loop |
| 1 ms, and all client connections on the routing loop | 0.76 to 0.84 | 0.62 to 0.67 | 2,000 | No: a flood of uploads would delay critical requests |

- **The two size limits differed.** The Java client and the proxy sent bodies of up to 64 KiB on their connection for small requests, but a gateway moves a connection to an I/O loop after any body above 32 KiB.
  The small requests that followed then changed threads twice or more. Both now use one constant.
- **The I/O loops gained nothing from an interval** (0.35 cores with and without), because each has only a few hundred events a second.
- **`PollCoalescer`** raises the interval while the loop uses over half of a CPU. A fixed one would slow a closed loop of few clients, which is why it [was not built earlier](relay-priority.md).
  So it stays below an eighth of the mean latency, which Little's law gives from the open calls, and below the time of 16 calls. At 2,200 requests/s, 1 ms saved about a tenth on a busy machine. That is not worth the latency of `month-end`, whose gateways get
  2,600 requests/s, so coalescing starts at 4,000.

## The call loops stayed on

Half a second of saturation starts the [call loops](gateway-threads.md), and a gateway's warm-up or the backlog of a stall is enough for that. They were to stop once all loops used less than 1.25 CPUs. But eight more
threads wake up so often that they kept the total above that limit themselves: at 8,000 requests/s they used 0.96 cores for work that the routing thread could do.

| Rule for stopping them | Assessment |
|---|---|
| The request rate has fallen below the one that started them | Not built. A cold gateway saturates at its ordinary rate |
| The CPU time without a fixed cost for each wake-up | Not built. That cost differs tenfold between a moderate and a high rate |
| **Return a quarter of the sockets for each second in which the routing thread has capacity left** | Chosen. A return that saturates the thread is undone, and doubles the time before the next one, up to 64 s |

## Result

One gateway at 8,200 requests/s, with 15 workers on 16 CPUs and a profiler attached. Each row is one run of 40 s, and the VM's other jobs differed between them. Every receipt and fast request was in time.

| Version | µs per request | Cores: routing; call loops; I/O loops | Wake-ups/s | Receipts' p50; p99, ms | Fast models' p50; p99 | Cores stolen |
|---|---|---|---|---|---|---|
| fbe65a62 | 314 | 0.76; 0.96; 0.80 | 20,000 | 32.9; 39.3 | 2.7; 7.0 | 0.0 |
| One size limit, coalescing up to a sixteenth of the latency, huge pages, and fewer start notices | 250 | 0.54; 0.93; 0.54 | 13,900 | 34.0; 40.8 | 3.6; 7.1 | 0.0 |
| Also returning groups while the routing thread sleeps 800 times a second | 229 | 0.71; 0.53; 0.58 | 9,100 | 36.8; 49.4 | 5.5; 18.7 | 0.3 |

In the third run, the mean latency limited the interval to about 0.8 ms, and half of the sockets stayed spread. I suspect that groups returned until the routing thread saturated. The interval may now be twice as long, and a group
returns only at 1,600 sleeps a second, where each 250 µs of a pause counts as one more.

The final version then ran at the same time as 0.5.0, each on 16 CPUs, once, with about 0.9 cores stolen.

| Version | µs per request | Cores in the last 18 s | Wake-ups/s then | Receipts' p50; p99, ms | Fast models' p50; p99 | Receipts; fast requests in time |
|---|---|---|---|---|---|---|
| 0.5.0 | 309 | 2.51 | 14,700 | 35.8; 49.2 | 4.7; 17.7 | 100%; 99.990% |
| c6250bfb | 195 | 1.39 | 3,400 | 39.1; 55.1 | 7.3; 21.0 | 100%; 99.995% |

The sockets had all returned by the last 18 s, which cost about 170 µs per request. So the goal of half was missed, and with CPUs to spare the saving costs about 3 ms at the median and 6 ms at the receipts' p99.
`month-end` and the saturated benchmarks were not run with these changes.

## Locks held by threads of lower priority

A profile by wall-clock time, on a machine with several times more runnable threads than CPUs, showed the routing thread blocked for 2.5% of the time. The compilers run at nice 10, and are preempted while they hold locks.

| Samples of about 8,200 in which the routing thread was blocked; three gateways side by side, one run | `malloc` arena | The compilers' queue |
|---|---|---|
| Two arenas, as before | 7 | 81 |
| Up to 64 arenas (commit de9eb489) | 0 | 43 |
| Also compilers at nice 0 | 0 | 28 |

BoringSSL allocates a buffer for each record. An earlier run with two arenas had 40 such samples, in the routing and critical threads together. An arena for each thread ended those stalls, but was reverted: a gateway
at 8,000 requests/s had 759 MiB resident instead of 687, and I did not measure how far that grows under a flood of uploads.
The first two rows should be equal in the last column, so the third shows no clear gain. The compilers keep their priority, and that stall remains while their queue is long.

## Small changes

- **Huge pages** lowered the ratio of Java samples to native ones by 6%, side by side in one run, and trap limits at their defaults by another 7%. The limits stay at 0, [because of surges](surge-cpu.md).
- **A client without a certificate** caused an exception for each health check, and each request hashed its key. Those were 0.6% and 0.8% of the profile. Both results are now cached; the gain was not measured.
- **Young collections** took 2 to 4 ms when the gateway had CPUs to spare, before and after these changes. The pauses of 10 to 20 ms occurred only when threads waited for a CPU.

## What remains

- Large requests cost about 0.9 ms each on the I/O loops, in six or seven wake-ups. Half of it is in the kernel. Deciding admission after the read that completes a body would save one wake-up, about 2% of the profile.
- Calling BoringSSL and the socket without Netty's handlers would save at most a tenth, by the profile. Holding dispatches to share a link's writes would save about 5%. Neither was built.
- Admission and selection still run on one thread. With the sockets on call loops, they take about 30 µs per request at this rate.
