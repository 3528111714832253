# Moving an artifact to hundreds of workers

## Problem

300 replicas of 2 GiB take 64 s from a 10 GB/s store, and 1.72 s at the rate of one 1.25 GB/s link. With loads straight
from the store, `month-end` at scale 0.1 did not replace four lost receipt replicas within 60 s, because they shared the
store with 34 invoice loads.

All figures are from one 32-core machine that eight other sessions were using. Sizes and rates are at 1/256 (8 MiB at
4.9 MB/s, store 39 MB/s), which keeps the times. `benchmarks/transfer/run` puts 300 workers in one JVM, on real sockets and
files, and compares every file with the original. Its links are bandwidth caps on loopback, so a hop costs less than on a
real link.

## One protocol, two ways to choose sources

The receiver asks for chunks by index, which gives it the download cap and the order of priorities for free. In a chain it
may ask for chunks that its source does not have yet, so forwarding costs one message per chunk and no round trip. In a
swarm it asks only for announced chunks.

Seconds for the median / last worker, one run each. Workers that a fault hit are left out. The limit is 1.72.

| A tenth of the workers... | Chain, 40 seeds | Swarm, 40 seeds | Chain, store only | Swarm, store only |
|---|---|---|---|---|
| (no fault) | 1.73 / 1.75 | 1.79 / 1.92 | 1.86 / 1.96 | 2.72 / 2.77 |
| die | 1.74 / 1.79 | 1.83 / 1.89 | 2.21 / 2.53 | 4.68 / 4.93 |
| pause | 1.74 / 2.43 | 1.77 / 2.15 | 2.55 / 2.71 | 2.78 / 2.85 |
| send corrupt chunks | not run | not run | 1.91 / 2.70 | 5.53 / 5.77 (first swarm, below) |
| have a link of 1/4 the rate | 1.73 / 6.92 | 1.76 / 2.36 | 7.11 / 7.26 | 2.95 / 3.06 |
| (every link between 1/4 and 1) | 4.95 / 6.88 | 2.88 / 6.95 | 6.92 / 6.99 | 7.20 / 7.58 (second swarm) |
| CPU seconds, no fault | 17 | 27 | 14 | 26 |
| Copies read from the store | 0 | 0 | 1.00 to 1.07 | 1.00 to 1.38 |

The first run in a JVM is slower (2.4 to 2.6 s for the chain from the store) and is not in the table.
The table was taken with 64 KiB chunks, before the change under "The dense tier", and has not been repeated since; the
planned three alternating runs did not get a quiet machine.

**Choice.** Neither wins everywhere. A chain is at the limit with the least CPU, but one slow link slows everything behind
it, and real hosts had links of 52 to 206 MB/s. Unequal links cost most when a transfer is long, and a swarm's messages cost
most when chunks are small. So `auto` takes a chain below 64 MiB and a swarm from there on. The threshold is reasoned, not
tuned. It means that the dense tier exercises chains and the full tier swarms.

Not built: trees, since two children halve the rate of both subtrees (the tracker branches only beyond 512 hops), and chains
sorted by speed, since a slow link hides the speed of all links behind it, so each round finds only one per chain.

## What failed

| Attempt | Result from the store only | Cause and change |
|---|---|---|
| First swarm: a newcomer picks four random peers, which link back until they have eight | 4.4 s; 19.5 s with slow links | Early members uploaded to many and late ones to none. Every link must upload all the time to reach the limit. |
| Second: insert a newcomer into four random connections, so that every member has four sources and four uploads | 3.6 s; 3.5 s with slow links | The store reader's four peers all asked for its newest chunk, so half of its link carried duplicates. |
| Third: announce a chunk from the store to one peer only | 2.7 s | Kept. The remaining gap, and the 4.7 s when peers die, are not explained. |
| Chain with pauses | 3.7 s, then 3.5 s, then 2.6 s | The first guess was the doubled second timeout; fixing that gained little. With two paused workers in a row, nobody reported the upper one, so its source seemed busy and the orphan shared another link. The tracker now frees the links of silent workers. |

When a worker in a chain stops, all behind it stall. Sources send heartbeats while they wait, so only its child times out
(27 source failures for about 30 paused workers), and the rest keep their connections.

## Each mechanism by itself

| Mechanism | Switch | Gain |
|---|---|---|
| Peer transfer | `--transfer store` | `month-end` at scale 0.1: the surge's 33 invoice fetches took 1.74 to 2.42 s (median 1.90), with no byte from the store. The store alone needs 71 s for them, by arithmetic. |
| Cache | `--no-artifact-cache` | A restarted worker receives 0 bytes (`ArtifactFaultsTest`). Not timed against the switch. |
| Priorities | `--no-transfer-priorities` | A critical fetch overtakes a bulk one on one link (`PeerTransferTest`). Not timed against the switch. |

## Real hosts

With 40 hosts under load and chains, a cold 2 GiB replica took 72 to 90 s, where the median link allows 27 s. With 400 hosts
and swarms, invoices reached 90% of their bound 42 s after the surge. Neither run is a controlled comparison: the pacer
changed between them.

## The dense tier

With 400 real worker processes the surge's fetches took 14 to 17 s at the median, not 1.7 s, and the workers' CPUs were
saturated. The benchmark above hides this, because its workers share one warm JVM (45 ms of CPU each). The first guess was
SHA-256 without its intrinsic. `perf` showed the intrinsic in use, and the interpreter and the C1 compiler on top: a
worker handles too few chunks for that code ever to be compiled, so the cost is per chunk, about 2 ms.

| 8 MiB on 8 real workers, two fetches, busy machine | Transfer thread, ms | C1 compiler, ms | Fetch, s |
|---|---|---|---|
| 128 chunks of 64 KiB | 277, 197 | 94, 53 | 1.74 to 1.80 |
| 32 chunks of 256 KiB | 141, 135 | 60, 45 | 1.75 to 1.85 |

A late timer also lost link time for good, so a transfer may now catch up by its timer's lateness, up to 0.5 s. Neither change
has been measured in the dense tier. 190 ms for each of 320 workers is still over 3 s of 18 cores, so the limit of 1.72 s is
out of reach there. Starved of CPU beside another run, a chain of 40 from the store still took 5.9 and 8.4 s.

## The CPU time of a first fetch

`benchmarks/transfer/cold-fetch` measures new worker processes. In a first fetch of 8 MiB, 40% of the transfer thread's
samples were in the interpreter, spread over Netty with no hot method; hashing was 6% and system calls 21%. So the number
of timers, messages and allocations had to fall. Two changes went in together, and their separate gains were not measured:

- A chain requests, and both caps count, 1 MiB at a time instead of one chunk. The download cap still pays in advance, so
  a fetch cannot beat its link, and it took 1.78 to 1.83 s as before.
- The socket reads a payload straight into a reused buffer, which removes a copy and Netty's allocator (a tenth of the samples).

| 6 workers, two eight-core VMs, alternating, ms of CPU time | Before (6 runs) | After (5 runs) |
|---|---|---|
| First fetch: transfer thread | 167 to 204 | 115 to 147 |
| First fetch: C1 compiler | 120 to 140 | 92 to 103 |
| Second fetch: transfer thread (3 runs each) | 144 to 156 | 94 to 98 |

Hashing and the kernel need about 50 ms of that. Most of the rest would go only with a transfer path that bypasses Netty,
and TLS would then need a second one. At 2 GiB the changes gained nothing measurable, because clearing new pages dominates
on these machines (`huge-pages.md`).

## Other decisions

- **Chunk size** is 1/32 of the file, from 128 KiB to 1 MiB, and a cap's burst is 20 ms of its rate, so both follow the size
  scale. A download pays for bytes before it asks for them, so a scaled run cannot beat the link by more than that burst
  in all.
- **No fsync in the cache.** A file is verified before every load anyway, so a torn file costs only a refetch.
- **Own framing between workers.** `Link` copies a payload twice on the way out; this uses `sendfile`. Not compared.
- **Two threads.** The loop receives, writes and sends. Chunks over 256 KiB are hashed on a second thread, or on the loop
  when that one is three behind, which also bounds memory.
- **Warm-up.** On new workers, the first 2 MiB fetch of a chain of 16 took 4.0 s where later ones took 0.42 s. A worker now
  sends itself 384 KiB when it starts, so that the hops link their code at the same time. Its own gain was not
  measured then. It has since been removed: with
  the ahead-of-time cache, `benchmarks/transfer/cold-fetch 12` showed that it only moves 45 ms of CPU time from the first fetch to
  the start. In three runs each, that fetch took 1.8 to 3.2 s with it and 1.8 to 2.7 s without, on a busy machine.
- **Store permits.** The leader let 16 fetches read the store at a time, and no fetch wait for over 2 s. That never had a measured
  gain of its own, and loads now have one budget per machine, so it is gone. `--no-transfer-priorities` no longer has an effect.
- **`gc` against approval.** A lookup for approval resets the artifact's idle time, and the store deletes only what is still
  idle, under one lock. S3 has no lock, so each side writes a marker and then lists the other's.
- **The forwarding test** timed out once on two cores. It assumed that the last of three workers receives from a peer, but that worker reached the tracker
  first in 1 of 25 runs, and then reads the store. The test now requires peer bytes on any two workers before any file is complete.
