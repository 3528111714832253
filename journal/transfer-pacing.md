# Keeping transfers from delaying requests

Release 0.2.1 paced transfers by delay; its code is in 44d2798, and the first sections describe it. A fixed window has replaced it
([comparison](#a-fixed-window-replaces-the-pacer)), together with a [CPU budget](#the-cpu-time-of-reserves).

## Problem

An unpaced transfer between cloud machines raised request round trips from 3 ms to 19 ms (p99 32 ms). Links there carry 50
to 200 MB/s, so no configured cap is right.

## Options

| Option | Verdict |
|---|---|
| Pace whole chunks | A 1 MiB chunk is a 20 ms burst at 50 MB/s. Not built. |
| Limit the window with `SO_SNDBUF` | `wmem_max` limits it to about 140 MB/s at 3 ms by default. Not built. |
| A delay-based kernel congestion control | Depends on the host's modules. Not built. |
| `SO_MAX_PACING_RATE`, steered from `TCP_INFO` every 2 ms while a large write is under way | Chosen. The kernel spaces the packets, and small artifacts cost no timer. |

## Measurements

`benchmarks/transfer/pacing` sends one transfer and a 2 KiB probe through a `tc tbf` link with a 50 ms buffer. The kernel
has no `netem`, so the idle round trip is 0.1 ms. Single runs, on a machine shared with other work. Cells: probe delay p50 /
p99 in ms, and the transfer's seconds.

| Controller | 50 MB/s, Reno, 256 MiB | 50 MB/s, CUBIC, 256 MiB | 100 MB/s, CUBIC, 4 × 128 MiB |
|---|---|---|---|
| None | 34.5 / 49.4, 5.7 | 5.2 / 10.1, 5.7 | 9.4 / 43.8, 5.7 |
| 1. Rate = bytes in flight / smoothed round trip | 0.1 / 32.9, 6.5 | 0.1 / 23.9, 6.8 | 0.1 / 12.4, 7.4 |
| 2. Also detect the queue from the bytes in flight | 0.1 / 31.3, 6.5 | 0.1 / 20.3, 6.8 | 0.1 / 16.6, 6.8 |
| 3. Delivery rate from the growth of the bytes in flight | 0.1 / 1.7, 8.7 | 0.1 / 1.6, 8.1 | 0.1 / 1.8, 7.3 |
| 4. Smaller steps; a full window counts only if the round trip rises too | 0.1 / 2.8, 6.1 | 0.1 / 2.3, 6.0 | 0.1 / 2.5, 6.0 |
| 5. Final: tolerates delay that it does not cause (below) | 0.1 / 3.3, 6.6 | 0.1 / 2.8, 6.4 | 0.1 / 3.9, 6.3 |

## Wrong guesses

- The first rig put `tbf` on the sender's own device and showed 1.6 ms without pacing: the kernel keeps a local queue short.
- Step 2 assumed that the queue was detected too late. A trace showed it detected at once, but while a queue grows the
  smoothed round trip lags, so the estimate said 73 MB/s on a 50 MB/s link and nothing was cut for 40 ms.
- **Step 4 failed on real hosts**: 3 MB/s on idle links of 90 MB/s. Their round trips vary from 1.3 to 40 ms without any
  load, and with an MTU of 60,000 a slow sender has one segment per delayed acknowledgement, which reads as 32 ms. Ignoring
  the last two segments in flight brought the store back to 66 to 150 MB/s, but one connection still fell to nothing.
- In a model with such jitter (`DelayPacerTest`), a higher target, a minimum window and a floor at 60% of the measured
  throughput still gave only 29 to 90% of the link. Requiring the delay to last 24 idle round trips gave 88 to 98%.

## What it costs

With an idle round trip of 1.3 ms the model keeps a mean queue of 11 ms out of 50, not the 1.4 ms that it keeps at 0.1 ms:
on a noisy path, throughput was preferred to the last milliseconds. At 10 MB/s the probe's p99 was 14 to 24 ms in steps 4 and 5. The final
controller's effect on request delay has not been measured on real hosts.

## A receiver that stalls

Linux delays an acknowledgement until the application reads, if the receive window could not advance otherwise. A worker that
spends 5 to 15 ms in one write, or waits for a CPU, therefore shows round trips of 2 to 5 ms on loopback. The pacer read them as
a queue, and since a lower rate does not shorten a stall, it kept cutting: `ss` showed rates down to 15 MB/s, and a fetch that needed
16 s of CPU time took 43 s (`huge-pages.md`).

| Option | Verdict |
|---|---|
| Acknowledge at once (`TCP_QUICKACK`, `SO_RCVLOWAT`) | The first does not last, and the second also delays the reader's wake-up. Not built. |
| Always wait 30 ms before cutting | Steps 1 and 2 above show what late detection costs. Not built. |
| Recognize a stall by its end, undo its cuts, and require the next delay to last longer (**chosen**) | At the end of a stall, the bytes in flight fall more than twice as fast as they were sent. A queue drains more slowly than it filled. |

| | Before | After |
|---|---|---|
| Time of a fetch / CPU time of its thread, idle VMs | 1.04, 1.19, 1.22, 1.24, 2.5, 2.7 | 1.01, 1.02, 1.08 |
| Model in `DelayPacerTest`: share of the receiver's possible rate | 50 to 61% | Over 90% |
| `pacing 400mbit reno 256MiB`: probe p99, ms; seconds | 1.3, 1.5; 5.8, 5.8 | 2.4, 1.6; 5.8, 5.8 |
| `pacing 800mbit cubic 512MiB` | 1.3, 2.8; 5.8, 6.1 | 1.7, 1.7; 5.8, 5.8 |

The collapse is intermittent: a run without one is within 25% of its CPU time. The undo applies only below an idle round trip of 0.7 ms. On a longer
path, the 24 round trips that a delay must last already exceed most stalls.

## A fixed window replaces the pacer

`DelayPacer` had 27 constants, and its final form had never run on real hosts. Two pools, A and B, of 30 two-core virtual machines ran
`month-end-empty-disks` with TLS, `burn` and real sizes, without its faults and with two thirds of its receipts. One stream between two hosts
carried 83 MB/s at the median (42 to 233), and 89 when all sent and received at once. The hosts tunnel their traffic on their own cores.
One run for each pool named; all use CUBIC unless BBR is named.

| Uploads | Pool | Receipt p99 before the surge; in its first 15 s, ms | Median fetch of 2 GiB, s |
|---|---|---|---|
| `DelayPacer` | A; B | 41.8; 51.7 and 52.1; 50.4 | 37.9; 40.6 |
| The kernel's CUBIC | A; B | 41.1; 45.6 and 42.5; 49.6 | 35.8; 31.2 |
| The kernel's BBR | A | 42.0; 46.0 | 34.6 |
| 256 KiB per connection | B | 39.9; 47.0 | 36.1 |

The runs differ in how many replicas were there before the surge (4 to 10), and files were copied to the hosts during the last seconds of the pacer's
run in A. So they show only that the pacer gains nothing here. These links have no deep buffer, and `benchmarks/transfer/pacing` has one of 50 ms. Three runs each, on
a busy machine; probe p99 in ms, and seconds for the slowest transfer:

| Uploads | One at 50 MB/s | Four at 100 MB/s |
|---|---|---|
| CUBIC | 11.5 to 22.3; 5.7 | 29.7 to 50.2; 5.7 to 6.0 |
| BBR | 5.7 to 11.4; 5.7 | 9.3 to 27.0; 5.7 to 5.8 |
| 256 KiB per connection (**chosen**) | 5.2 to 5.6; 5.8 | 7.6 to 13.3; 5.7 to 6.1 |
| `DelayPacer` | 1.5 to 2.6; 5.9 to 6.0 | 2.9 to 8.0; 6.4 to 6.6 |

The pacer is still best on that link, by about 4 ms. The window is one socket option, bounds the queue on any link, and needs no kernel module. The first table of
this entry dismissed it for its limit on throughput, which is real: 85 MB/s per connection at a round trip of 3 ms. A swarm has four connections, and a reader of the
store now has four too. Sizing the window by the measured round trip was rejected, because a queue raises that measurement and would lift the limit that bounds it.

## The CPU time of reserves

The invoice reserve's workers are the only seeds of a surge, and their uploads took a third of the reserve. Thread priorities cannot fix that: an equal one gives
the transfer half of a busy CPU, and a lower one lets unreserved requests starve it. So the transfer thread meters its own CPU time (`CpuBudget`) against what the
reserves leave (`ReserveGuard`), and an almost fully reserved worker counts as protected. The budget follows the slots that are busy, so that an idle reserve
does not slow a rollout. Same pools, with only the three pinned invoice replicas (52.5 results/s) as seeds:

| | Pool | The reserve's rate during the transfers | Receipt p99 before; in the first 15 s, ms | Fetches: median, last, s | Copies from the store |
|---|---|---|---|---|---|
| No budget, `DelayPacer` | B | 62% | 43.5; 46.9 | 39, 45 | |
| Budget, window, one store reader | A | 94% | 43.1; 45.1 | 52, 54 | |
| Budget, window, four store readers (**chosen**) | A; B | 93%; 92% | 43.2; 49.2 and 39.2; 43.0 | 43, 54; 46, 58 | 2.0; 2.3 |

The builds of the first and the other rows also differ in other work on the worker and the planner. In A's last run the receipt p99 rose to 85 ms from the 20th second of the surge on, while the gateway
waited for a CPU 10 to 17% of the time; B's stayed at 44 ms.

- **The goal was 95%.** A reserve of 1.75 slots on two CPUs also pays for the worker's loop and the tunnel. I did not measure its rate without any transfer.
- **The scale-out pays for it.** I expected one store reader to replace the seeds. Every fetch then ended in the same two seconds, at that reader's rate. With four readers, which
  start at random chunks, the uploads are the limit: 27 downloads over the 15 links of workers that are neither leaves nor reserved need 41 s.
- **The goal of 1.4 x (size / link + load), 39 s here, conflicts with the receipts' tail.** With `--no-transfer-leaves` and no pacing, 90% of the bound came after 40 s in both pools, but the receipt p99 rose by
  19 and 22 ms. Leaves that serve one peer each would lie between; that was not built.
- **Announcing the store's chunks only to peers that forward** looked like a fix, since a leaf passes nothing on. `benchmarks/transfer/run schemes=swarm workers=27 seeds=3 leaves=12 size=128MiB
  rate=10000000 store-rate=10000000` gave 20.6 to 27.3 s with it and 21.3 to 26.5 s without, so it was dropped.

## Prefetches

This pause has since been removed ([swarm-throughput.md](swarm-throughput.md#prefetches)).

A fixed rate fits one network only, and a CPU share does not protect a slow link. A prefetch therefore keeps one request in flight, and pauses for twice the time that it took. On the hosts above,
512 MiB took 49 s, from seeds that were protected. When a load joins, the fetch keeps its chunks and asks for new sources, which learn its priority from the new subscription.
Passing the priority upstream would have turned a whole swarm of prefetches into full-speed transfers for one load. Prefetches and loads form separate swarms instead.

## A budget that overhead could exhaust

`fullyReservedSeedServesWhenTheStoreIsDownOrCorrupt` took 71 s in one run and had not ended after 4.5 minutes in another. A trace
showed the seed's credit at its floor for 12 s in a row: with the store down, its transfer thread used about 2.5% of a CPU without
sending a chunk, and its share was 2%. Not charging the time spent waiting was rejected, because a download does most of its work
then. Now a thread whose transfers got less than half of the least share in 2.5 s is credited the rest.
