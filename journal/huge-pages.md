# Artifacts in huge pages

## Problem

With both cores of a two-core worker busy, receipt p99 was 74 ms for 30 ms of compute. The guess was the tunnel process
and the worker's event loop. Context switch records (`perf record -a -e dummy --switch-events`) on eight workers showed
that these two took about 1 ms from the slowest 5% of receipts, and that the kernel thread `kdamond` took 5 to 17 ms. It
used 5 to 8% of a CPU, in runs of up to 25 to 67 ms that a kernel with `preempt=none` does not interrupt, so no priority
helps once a run has begun.

`kdamond` is DAMON, which these virtual machines use to reclaim cold memory. Twice a second it checks the accessed bits
of up to 8,192 sampled pages, and 84% of its time was in `rmap_walk_file`. The cause was the worker's own: it wrote
artifacts in chunks of 1 MiB, so the page cache held them in 1 MiB folios, each mapped by 256 page table entries that
every sample had to walk. A 2 MiB folio is mapped by one.

## Options

1 GiB written in random order and then mapped, on ext4 with Linux 7.3; one run each, with memory that had been used before.

| Writes | CPU time to write | To map and touch | Mapped as huge pages |
|---|---|---|---|
| 1 MiB chunks | 0.28 s | 12 ms | None |
| 2 MiB blocks | 0.28 s | 5 ms | All |
| 1 MiB chunks, the first of each block padded with zeros (**chosen**) | 0.36 s | 4 ms | All |

Chunks of 2 MiB would change the manifests that stores and policies already hold. Holding a chunk back until its
neighbour arrives would delay forwarding and need memory for every open block of a swarm. Padding costs 0.08 s per GiB,
also on a file system that has no large folios and gains nothing.

## Result

On the same 20 virtual machines, with `SCHED_IDLE` before and after, one run each:

| | 1 MiB folios | 2 MiB folios |
|---|---|---|
| `kdamond`, share of a CPU | 5 to 8% | 1.3 to 1.5% |
| Its longest run in 10 to 12 s, by worker | 13 to 42 ms | Under 16 ms |
| A receipt's time on its CPU, p95 by worker | 33 to 54 ms | 31 to 36 ms, and 43 ms on one |

## What it costs

On these virtual machines, memory that has been free for 2 s goes back to the host, and touching it again is slow: two
thirds of the kernel samples of a 2 GiB fetch were in clearing new pages. `benchmarks/transfer/cold-fetch 3 2147483648 1250000000`
ran three fetches before and three after the change on each of four eight-core VMs, in both orders:

| | Before | After |
|---|---|---|
| CPU time of the transfer thread | 12.6 to 15.1 s | 12.2 to 16.0 s |
| First fetch | 20 to 23 s | **25 to 43 s** |
| Third fetch | 17 to 19 s | 18 to 20 s, and **33 s** once |

On a busy 32-core machine, side by side, padding took 24 s against 13 s without it, and 32 s against 26 s with pacing off,
and 1.6 to 1.8 times the CPU time. Writeback was a part: in a swarm, padding reached the disk before its chunk arrived, and a
worker wrote 1.33 times the file. A swarm now picks both chunks of a block in succession, which gave 1.13 under continuous
writeback. The figures for the four VMs predate that; those for the 32-core machine do not.

Where the link is the limit there was no loss: in the full tier, the pinned replicas were ready after 51 to 61 s both
before and after. Huge pages stay, because the receipts' tail comes first.

A cached file that is read back from disk gets the folios that readahead chooses; that was not measured.

## Why fetches were slow

Two causes, found on idle eight-core VMs. I had ruled out the first from the runs on the busy machine, wrongly.

1. **The pacer took the receiver's stalls for a queue.** One fetch from the store took 43 s, in which the transfer thread ran
   for 16 s; without pacing it took 12.6 s. A 2 MiB write stalls the receiver twice as long as a 1 MiB write, which is the likely
   reason why padding made it worse. `transfer-pacing.md` has the fix.
2. **One thread did all first touches.** Without the pacer's losses, a fetch is as long as that thread's CPU time.

The floor, from a C program that brings 2 GiB into the page cache. The cost varies with the state of the host, so these are ranges over
all runs. The last column is the wake-up delay of a normal thread on the same CPU, with the program in `SCHED_IDLE`.

| Method | Time | Wake-up delay, p50 / p99 |
|---|---|---|
| Writes of 2 MiB | 4.1 to 9.3 s | 0.3 / 0.7 ms |
| Writes of 1 MiB | 5.4 to 9.8 s | 0.4 / 0.8 ms |
| Writes of 2 MiB, to memory that was freed a moment ago | 0.5 s | |
| `MADV_POPULATE_READ` on a mapping of the empty file: 1, 2, 4, 8 threads | 3.3 to 7.8, 1.9 to 2.0, 0.9, 0.5 to 1.3 s | **5.4 / 10.2 ms** |
| Writes of 2 MiB, each after freeing an anonymous huge page that 1 or 3 other threads touched (**chosen**) | 4.1 s; 2.5 to 2.7 s | 0.4 / 0.7 ms for the touch |

- My guess that a 2 MiB allocation costs more than two smaller ones was wrong.
- Writes to one file hold its lock, so they cannot run in parallel.
- Populating the mapping is the fastest and would have replaced the padding, but this kernel does not preempt it: the worker's event
  loop would wait 5 ms whenever it woke on that CPU. I measured that just before building it.
- Reusing an evicted artifact's pages was not built. The cache holds four times the worker's memory, so a surge rarely evicts a file.

`PagePrefaulter` is the chosen method. One worker fetches 2 GiB from the store over loopback, capped at 1.25 GB/s. The variants
alternated, and the files of earlier fetches were kept, so that no fetch got their memory. Seconds, every run:

| Worker | Before | Pacer only | Prefaulter only | Both | Plain write, afterwards |
|---|---|---|---|---|---|
| 8 CPUs | 6.0, 13.3 | 9.4, 10.4 | 4.2 | 4.1, 4.0 | 7.5 |
| 2 CPUs (three prefaulting threads; a two-core worker has one) | 34.3, 14.5, 13.6 | 12.2 | 9.4 | 4.2, 8.3, 7.9 | 8.2 |
| 1 CPU, shared with a busy process; files not kept (prefaulting is now off here) | 20.2, 21.2 | | | 16.9, 16.8 | |
| Three workers on 8 CPUs, slowest; files not kept | 22.1, 14.4 | | | 8.4, 7.6 | |

The 6.0 and 4.2 s in the first two rows were each VM's first fetch, in which the touch was cheap. The goal leaves 4.05 s. A worker
with eight CPUs is at that limit. One with two cannot reach it here: the touch takes 8 s of CPU time, hashing 2 s, and receiving and
writing about 4 s. The prefaulter adds about 1 s of CPU time in all, and with one CPU it gains only by taking a larger share of it.
It was not measured on a machine whose first touch is cheap.

### Beside a critical model

Two groups of ten two-core VMs ran `month-end-no-faults` with twice the receipt reserve, so that receipts do not queue and eight workers
fetch on their one shared CPU. Links limit these fetches. Receipt p99 in ms over the first 20 s of the transfers, by group:

| Variant | First group | Second group | Median 2 GiB fetch, s |
|---|---|---|---|
| Before | 63.5, 75.3 | 55.1, 57.5, 57.1 | 24 to 25; 32 once |
| Prefaulting on every worker | 74.6 | 66.0 | 25 |
| The same, and the pacer's undo on short paths only | 72.0, 75.8 | 67.2 | 23 to 25 |
| Prefaulting only with two or more CPUs (**chosen**) | 66.6, 56.5 | 54.5, 56.7 | **26 to 39** |

I suspected the pacer first, and restricted it; the third row shows no gain from that. Prefaulting on the one shared CPU seems to cost
about 10 ms, though the runs are few and one run without it was as slow. It cannot gain there, so it is off.

In all four runs of the last row, and one of the first, most fetches ended in the same instant, as if the artifact's only holder were
the limit. Slower transfers also lower the p99. I found no mechanism by which the change could cause this. With ten holders, the
median was 27 s (`real-machines.md`).
