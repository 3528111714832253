# Keeping transfers off workers with an exclusive slot

## Problem

In `month-end` on two-core machines, the receipt p99 rose from 41 to between 67 and 78 ms while the workers fetched 2 GiB
([real-machines.md](real-machines.md)). The loader threads were on the shared CPU, but the kernel's network processing and the tunnel
ran on both, and requests queued behind chunks. Every member of a swarm uploads as much as it downloads.

## Options

Two pools of 40 two-core VMs, A and B, ran `modelpool host month-end --warm-up 15` at the same time, with pauses for partitions. B's
gateway or generator was on a noisier host, so compare within a pool. A *protected* worker is one with an exclusive slot. One run
for each pool named:

| Protected workers... | Pool | Receipt p99, seconds 15 to 60 | Over 60 ms | Their fetches, s | 90% of the bound after, s |
|---|---|---|---|---|---|
| (no change) | A; B | 73.5; 76.9 ms | 4.2; 4.9% | 23 to 35 | 39; 38 |
| upload nothing | B | 73.5 ms | 3.4% | 20 to 33 | 36 |
| download at 60 MB/s at most | B | 68.7 ms | 3.0% | 30 to 39 | 45 |
| upload nothing, and download at 55 MB/s | A | 56.6 ms | 0.7% | 35 to 39 | 47 |
| upload nothing, and download at 65 MB/s | A | 58.1 ms | 0.8% | 30 to 33 | 42 |
| upload nothing, with 2 chunks in flight | B | 59.6 ms | 1.0% | 34 to over 50 | Not within 65 |
| upload nothing, with 3 | A | 63.1 ms (62.3 before the surge) | 1.5% | 31 to 48 | 49 |
| upload nothing, with 4 (**chosen**; 8 before) | A; B | 59.5; 67.9 ms | 0.9; 2.3% | 24 to 39 | 40; 41 |

- **Neither half gains much by itself.** I expected the end of uploads to halve the interference. The freed capacity went into a faster
  download instead (82 to 91 MB/s against 70), and the receipt's thread still waited for its CPU 8 to 12% of its run time.
- **A fixed rate is as good, but fits one network only.** It would make a 1.25 GB/s link twenty times slower. A window follows the link:
  4 MiB allow 1.4 GB/s at a round trip of 3 ms.
- **A rate steered by the exclusive thread's wait was designed and not built.** With a wait from any other cause it would stay at its floor,
  and a floor relative to the link needs periodic probes at full speed, which bring the tail back.
- **Placing the surge on other workers cannot help here.** The 200 unprotected live workers have 400 slots, and 90% of the bound needs 477 and
  the small models' 30.
- The network card's receive interrupt is on CPU 1 of these VMs, so I suspected exclusive slots on that CPU. They waited 10 to 14% against
  9 to 12% on CPU 0, at a higher download rate, and no longer with leaves. Choosing the CPU was not built.

## Result

The final code against `--no-transfer-leaves`, alternating on each pool, in the order of the runs:

| | Pool A, off | Pool A, on | Pool B, off | Pool B, on |
|---|---|---|---|---|
| Receipt p99, whole run, ms | 66.0, 63.6 | 57.3, 53.8 | 72.8, 78.5 | 65.0, 59.3 |
| The same before the surge | 49.7, 46.0 | 45.2, 42.7 | 50.4, 71.5 | 57.7, 52.7 |
| Over 60 ms in seconds 15 to 60 | 3.4, 2.4% | 1.0, 0.4% | 6.7, 12.5% | 2.4, 1.4% |
| The receipt's thread waits, share of its run time | 8 to 11% | 6 to 7% | 9 to 13% | 7 to 8% |
| 90% of the invoice bound after, s (goal 54) | 37, 38 | 42, 42 | 40, 39 | 46, 43 |

The p99 falls by about 9 ms, and the scale-out takes 5 s longer. The other workers upload about 95 MB/s instead of 70, and their own
fetches took about 1 s longer. With 16 replicas, receipts also queue, which they hardly do with 160.

## Decisions

- **The leader chooses the leaves.** A limit on uploads at the worker would starve the members whose four sources are all protected.
- **A peer serves at most four leaves,** so its uploads at most double. Beyond that, protected workers are ordinary members, with the full
  window. A pool in which every worker has an exclusive slot therefore gains and loses nothing.
- **A member that becomes protected,** as the replacements of a lost reserve do during the surge, hands its sources to those that it served.
- **Only with one CPU per slot, and only in swarms.** A worker with spare CPUs has room for the network, and a chain is short. The dense
  tier has neither, so it is unchanged.
- Both new fields are advice. An old leader makes no leaves, and an old worker never asks to be one.
