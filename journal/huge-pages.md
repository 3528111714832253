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
and 1.6 to 1.8 times the CPU time. **The cause of the longer fetches is not established.**

- Writeback is a part: in a swarm, padding reached the disk before its chunk arrived, and a worker wrote 1.33 times the
  file. A swarm now picks both chunks of a block in succession, which gave 1.13 under continuous writeback. The figures
  for the four VMs predate that; those for the 32-core machine do not.
- The pacer is not the cause, since the difference remains without it.
- The remaining guess is that a 2 MiB allocation always gets memory that went back to the host, whereas a smaller one first
  uses fragments that did not.

Where the link is the limit there was no loss: in the full tier, the pinned replicas were ready after 51 to 61 s both
before and after. Huge pages stay, because the receipts' tail comes first.

A cached file that is read back from disk gets the folios that readahead chooses; that was not measured.
