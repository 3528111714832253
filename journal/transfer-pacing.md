# Pacing transfers by delay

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
