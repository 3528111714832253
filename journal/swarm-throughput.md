# What limits a swarm on two-core machines

## Problem

On 100 two-core machines with TLS, a surge from empty disks did not reach 90% of its bound within 75 s. Fetches of 2 GiB had a median of 48 s,
where an idle link needs 15 s, and a prefetch took 102 to 332 s ([prefetch.md](prefetch.md)). The guess was that too few workers upload.
That was the smallest of three causes.

## Method

Two sets of four pools, each of 30 two-core virtual machines, ran `month-end-empty-disks` with TLS and without its faults. In the first set, 12 workers had an exclusive slot
and receipts ran at two thirds of their rate; in the second, 14 and four fifths. Every host recorded the CPU time of each thread and process every 2 s. **Each row is one run**, and
the hosts differ by up to 2x, so differences of less than about 5 s mean nothing. In many runs, the generator's first burst made the planner load invoice replicas before the surge. Those
runs give fetch times, under the receipts' traffic, but no time to 90%. Workers are classed by the CPU time of receipts, so an exclusive one with few counts among the others.

## Roofline

CPU seconds during one fetch of 2 GiB, as means over a run's workers:

| | Leaf: 2 GiB in | Member: 2 GiB in, 1.8 GiB out |
|---|---|---|
| The host's tunnel, its agent and kernel threads | 15 | 22 |
| Withheld by the hypervisor | 1 | 6 |
| First touch of the page cache (from a profile, and a measurement without the product) | 8 | 8 |
| TLS, copies and Java code on the transfer loop | 4 | 7 |
| SHA-256 | 2.2 | 2.4 |
| **Sum** | **30** | **45** |
| Before: the copy to the image, a second first touch | 9 | 9 |

A copy therefore costs 30 s at its receiver and about 16 s at its sender, of which the product's own code has 10 s. The figure of 143 MB/s for a link is itself a limit of two idle CPUs.

| 26 fetches, 14 of them on workers with an exclusive slot | Least time |
|---|---|
| Every CPU that is not exclusive works all the time, whoever uploads | About 33 s |
| Only the 12 other workers upload, two copies each | About 35 s |

A second hash and `load_ms` add 5 s. 90% of the bound needs nearly every replica, so the slowest fetches count. **The goal of 25 s is out of reach on these machines**, with or without leaves.

## The three causes

**The first copy came in too slowly.** Its sign is that most fetches end in the same second.

- Any seed without a reserve kept the store out of the swarm, although the surge was saturating that seed's CPUs.
- Four readers of the store went through the file from random offsets. The largest of four random gaps is half of the file, so the first copy took twice what the store's link needs.
- A reader announces each chunk to one peer only, and that could be a leaf, which forwards nothing.

Now a swarm gets readers as it grows, each reader has peers and serves no leaf, and it picks random chunks that none of its peers has. That needs no coordination, and a slow reader merely
brings in less. Fixed stripes would read less from the store, but need a protocol field and a way to take over a slow reader's stripe; they were not built.

**The copy to the image** was a fifth of the CPU time. The fetched file is now mapped instead ([artifact-image.md](artifact-image.md)). I first planned to keep the copy, upload from it, and free the page cache
behind the fetch. That hashes once, but pays about as much for small pages and the copy as the second hash costs, and needs a second source for uploads. Not built.

**Uploaders** are the limit that remains: with half of the fetches on leaves, the others' CPUs are 85 to 90% busy.

## Runs

| Variant | Set | Median fetch, s: others; exclusive | Last | Copies from the store | 90% of the bound, s | Receipt p99 before; in the first 15 s, ms |
|---|---|---|---|---|---|---|
| Before | 1 | 49; 49 | 61 | 2.3 | | |
| Before | 2 | 45; 47 | 59 | 0 | Not within 55 | 40.2; 45.4 |
| Mapping and up to four readers (A) | 1 | 33; 36 | 48 | 2.4 | | |
| A | 2 | 32; 40 | 52 | 1.8 | | |
| A, no leaves | 1 | 32; 38 | 44 | 1.6 | | About 9 more during the transfers |
| A, eight sources with one chunk each | 1 | 33; 49 | 51 | 1.7 | Not within 50 | 38.2; 46.3 |
| A, leaves with the full window, announcements every 50 ms | 2 | 39; 39 | 44 | 1.3 | 48 | 40.1; 49.5 |
| A, announcements every 50 ms, TLS writes of 256 KiB | 2 | 36; 41 | 54 | 2.4 | 54 | 42.8; 47.7 |
| A, a window of four chunks for all, Netty compiled by C2 early | 2 | 37; 39 | 53 | 1.3 | 51 | 44.4; 48.0 |
| A, no leaves, but one upload at a time on exclusive workers; six sources | 2 | 34; 43 | 57 | 1.6 | Not within 55 | 41.4; 46.2 |

- The mapping and the readers were not run separately. The mapping removes 9 of 54 CPU seconds; in the second row, and in the row with 48 s, nearly all fetches ended together, so only the readers could help there.
- In that row the store sent 70 to 115 MB/s through a few readers, where its link carried over 200. So the limit is now eight readers, and a seed counts for less.
- **Nothing made the transfer loop cheaper.** With fewer announcements, larger TLS writes or C2, it took 11 to 13 s as before. All three were dropped.
- **Replacing leaves with a local limit on uploads** would have removed them from the leader. It was no faster, because an exclusive worker that forwards 0.6 copies has only one CPU for everything. Leaves stay.
- **Steering by the reserve's own wait for a CPU was not built.** A receipt's thread waited for 6 to 8% of its run time in every variant, so that signal does not tell them apart. The work that delays it is the
  kernel's and the tunnel's, which no priority of the worker reaches.
- The invoice reserve kept 99% of its rate in its worst second, in the one run in which it was alone. Its workers no longer upload unless the store fails, and `PagePrefaulter`, whose threads no budget meters, is off while the budget limits.
- Small models' p99 was 105 to 170 ms during the transfers, as before, against 37 ms without.

## The final code on 100 machines

One run of `month-end-empty-disks` at 2c83b94, with its faults (pauses for partitions), TLS and one eight-core gateway. The earlier run was on other hosts, with two gateways. P1 to P6 held.

| | Goal | Before | After |
|---|---|---|---|
| Median fetch of 2 GiB | | 48 s | 33 s; 47 s on exclusive workers (24 to 60) |
| 90% of the bound | 25 s | Not within 75 s (82% after 70 s) | **Not within the run's 65 s** (68% after 46 s, 86% after 64 s) |
| Refused within the quota | | 64,420 | 52,778 |
| Rise of the receipt p99 | 8 ms | 15.4 ms | **12.8 ms**, with a quarter of the receipt replicas failing |
| Receipt reserve whole again | 5 s | 10.9 s | 5.04 s |
| Invoice goodput in its worst second, against the reserve's rate | 95% | 94% | 127%, with some unreserved replicas |
| Prefetched beforehand (other models) | | 29 GiB in 73 s | 134 GiB in 46 s |
| Copies from the store | | | 3.7, at 400 to 480 MiB/s |

The first copy is no longer the limit: the store was done after 18 s. The ramp now waits for the exclusive workers, and for five fetches of 66 to 72 s, which I take to be the five paused workers'.
An exclusive worker has one CPU for a fetch's 30 CPU seconds and for its other models. The other workers were idle for a quarter of their fetches, so the leaves' window probably limits too.
A larger one cost about 4 ms of receipt p99 in its one run above, and was not tried at this size. Hashing once would save 2 s on that CPU.

## Prefetches

A prefetch had one request in flight and paused for two thirds of its time. Its slow sources then held that one request. Now it has a leaf's window, asks the source with the fewest outstanding chunks first, and never pauses.
It yields through the CPU budget, whose share for prefetches is the CPUs that serve no request. A raised quota started these prefetches of 2 GiB under the usual traffic; the last row is the settling phase of `month-end`.

| Chunks in flight: others; leaves | Median, s: others; exclusive | Last | Receipt p99 before; during, ms | Small models' p99 |
|---|---|---|---|---|
| 2; 2 | 31; 65 | 77 | 40; 41 to 43 | 36; 37 to 43 |
| 4; 1 | 31; 38 | 44 | 41; 38 to 40 | 33; 33 to 34 |
| 4; 4 (**chosen**) | 37; 40 | 43 | Not recorded | |

The p99 figures are medians of each second's p99 over 10 s. In the last run, 77 GiB were prefetched in 64 s.
