# Loading exactly the verified bytes

## Problem

The worker verified a cached file and then gave its path to the model process. A file that was overwritten in between gave 50 wrong
results of 50 under the approved digest, and a mapped file could change later too. The same path was slow: on a saturated two-core
machine, a 2 GiB model with 3 s of `load_ms` took 10.7 s from the disk cache.

The first design, a sealed copy, is still what small files get, and large ones without a lease. [Loading in place](#loading-in-place) replaced it for the rest.

## Options

| Option | Why not, or why |
|---|---|
| Map the cached file and hash the mapping, under a read lease | No copy. But a lease is broken after 45 s, which a paused worker outlasts, and an evicted page is read from the disk again unverified. Built later, see below |
| fs-verity | Needs a file system that was created with it. Not built |
| The model process reads into private memory and hashes | Every runtime would need the code, and small replicas have no SHA-256 intrinsic. Not built |
| The worker writes each chunk from the buffer in which it was verified to a `memfd`, and seals it (**chosen first**) | No privilege and no cooperation; not even root can write to it. It costs one copy |

A fetch hands its verified chunks to the image as they arrive, so nothing is hashed twice. Other chunks are read, hashed and written in
one pass, by up to four threads. A damaged chunk costs a refetch. The separate check of a cached file is gone.

## Roofline

CPU seconds per GiB on a 32-core AMD EPYC virtual machine, from `openssl speed` and a C program; four runs of each write.

| Step | Small pages | Huge pages (`MADV_COLLAPSE`) |
|---|---|---|
| SHA-256 | 0.73 | 0.73 |
| Write to the `memfd` | 0.54 to 0.62 | 0.27 to 0.95 |
| The same, if the host has taken the memory back | Did not occur | 3.2 to 3.9 |
| Map, in the model process, during `load_ms` | 0.16 to 0.25 | 0.01 |
| Free | 0.37 to 0.52 | 0.01 |

With the read, 2 GiB need about 3 CPU seconds. So the floor on two cores is 4.5 s when idle, and 6 s beside busy slots, with which a
load shares the CPUs equally. Memory that the host must supply again adds up to 7.6 CPU seconds.

## Measurements

`benchmarks/worker/load_time.py` on five two-core virtual machines, with the store, a gateway and a controller on the same two cores.
Seconds until ready, `load_ms` included. Each value is one run, and the letter names its machine. The series was cut short, and the
machines differ by up to a factor of two, so compare values with the same letter.

| Variant | From the store | Page cache, idle | Page cache, busy | Disk, idle | Disk, busy |
|---|---|---|---|---|---|
| 0.2.1, which maps the file | 13.3 a | 5.3 a | 7.1 a | 7.7 a | 18.2 a |
| Image | 20.5 a, 21.0 b | 5.5 a, 9.7 b | 12.9 a, 14.6 b | 10.8 a, 9.7 b | 18.5 a, 19.5 b |
| And the file's page cache is freed behind the reader | 20.3 b, 18.5 c | 5.5 b, 6.8 c | 8.9 b, 9.1 c | 8.1 b, 11.2 c | 13.4 b, 15.3 c |
| And 16 MiB of read-ahead (**chosen**) | 16.1 c, 23.0 d | 5.1 c, 6.9 d | 8.6 c, 12.2 d | 6.1 c, 10.7 d | 12.3 c, 22.3 d |
| Read-ahead only, and no chunks from the fetch | 21.7 d, 18.3 e | 5.1 d, 8.0 e | 9.0 d, 15.0 e | 11.0 d, 14.0 e | 20.9 d, 27.0 e |

- The copy alone made loads slower than in 0.2.1, because it touches 2 GiB of new memory. Freeing the page cache just before the write
  hands the image pages that the host has already supplied, and wins most of that back: 14.6 to 8.9 s on machine b. On machine d it gained nothing.
- Read-ahead gained 3 to 5 s from the disk, on the one machine that ran both.
- A load from the store is slower than in 0.2.1, where the link is not the limit: the fetch's dirty pages cannot be freed, so it touches twice the memory.
- The floor is missed when busy. A load from the page cache takes 8.6 to 12.2 s against 6 s.
- An evicted replica's pages need no code: they are the kernel's most recently freed ones when the load begins. That was not measured.
- The measured variants freed the page cache 8 MiB behind the reader. The final code frees each 2 MiB block right after its read.

## Huge pages: a wrong guess

From the table above I expected them to halve the CPU time. On the 32-core machine at a load average of 110, three alternating runs on two CPUs:

| CPU seconds for 2 GiB | From the page cache | From the disk |
|---|---|---|
| Small pages, nothing freed | 4.2, 4.9, 3.7 | 10.1, 8.5, 7.1 |
| Small pages, page cache freed (**chosen**) | 5.2, 4.6, 5.0 | 6.1, 6.2, 6.8 |
| Huge pages, page cache freed | 3.3, 4.8, 3.8 | 10.8, 13.5, 10.2 |

The likely cause is that the host takes back only whole free huge pages, and read-ahead frees small ones. Huge pages should win on a
machine that owns its memory. The code is in commit af8c878.

Not tried: a keyed checksum, recorded at the first verification, in place of SHA-256 at each load. It would save about 1 CPU second of 3.

## Loading in place

With the copy, `month-end` on 100 two-core machines needed 18 s for its surge. Each replica now logs the phases of its load. On 20 such
machines, the seven 2 GiB loads of the surge had their memory after 0.1 to 0.2 s, their process after 0.2 to 0.4 s, and their verified image
after **7.6 to 12.7 s**; they began 1 s or less after the surge. So only the image matters. Six of the seven had one CPU for it, beside an exclusive slot.

`benchmarks/worker/load_roofline.py` on three two-core machines, CPU seconds for 2 GiB:

| Step | CPU s |
|---|---|
| SHA-256 of a resident mapping | 1.4 to 2.2 |
| Write to a `memfd`, in memory freed a moment ago | 0.9 to 1.8 |
| The same in new memory | 7.9 to 10.6 |
| Read from the disk with `O_DIRECT` (0.4 to 1.2 s elapsed) | 0.1 to 0.2 |
| Map from the disk into new memory (2.2 to 2.6 s elapsed), and then hash | 0.05, and then 6.3 to 9.1 |

- **A wrong guess:** after a pause of 5 s, mapping from the disk and hashing cost only 2 s, and I took that for a way around the first touch.
  The host had not taken the memory back yet. After 45 s the cost had only moved into the hash.
- So no way of reading can meet the goal on one CPU. The memory must be resident before the surge, and the load must not copy it. The floor is then the hash:
  0.85 s on two CPUs, 1.7 s on one.
- These machines drop page cache that is unmapped and has been idle for 60 s, so a prefetched file does not stay there by itself.

| Option | Why not, or why |
|---|---|
| A sealed copy, made while the pool is quiet | No hash at all in the surge. But it must fit in `--memory` beside the replicas, needs accounting and eviction there, and leaves no room for the receipt model's copy. Not built |
| An unlinked private inode | A crash would lose the cache. Not built |
| A lease for the replica's life, whose break signal is `SIGKILL` | A `touch` of the cache would kill every replica. It is not needed either: no runtime reads its artifact after the load. Not built |
| A read lease and `mlock2` for the duration of the load (**chosen**), and unused files kept mapped (**chosen**) | The kernel does the accounting. It needs `RLIMIT_MEMLOCK` and a local file system; otherwise the file is copied |

The two objections in the first table fall this way. The worker asks for its lease when the process reports that it has loaded, so a writer that
outlasted a paused worker fails that load. Locked pages are not read twice. A runtime that computes from a mapping of its artifact would need the lease for its life.

A fetch of a large file no longer fills a copy. That saves one first touch of its size, and costs a second hash: 1.1 to 1.5 s for 2 GiB.

`load_time.py` on three machines, each with the three builds in another order; seconds, with 3 s of `load_ms`:

| Build | From the store | Page cache, idle | Page cache, busy | Disk, idle | Disk, busy |
|---|---|---|---|---|---|
| 0.2.1 | 13.9, 14.1, 10.3 | 5.1, 5.2, 4.6 | 7.7, 7.4, 6.9 | 7.2, 6.6, 9.0 | 12.9, 10.5, 19.2 |
| The copy (34a3302) | 24.5, 14.4, 16.4 | 7.4, 6.2, 5.7 | 12.9, 10.8, 10.0 | 9.8, 8.2, 7.9 | 17.6, 14.7, 13.4 |
| In place and resident | **16.2, 14.9, 16.0** | 4.4, 4.3, 4.3 | 5.7, 5.4, 5.7 | 4.1, 4.7, 4.3 | 5.6, 5.4, 6.2 |
| Floor | | 3.9 | 4.7 | | |

In the last build, "disk" finds the file in the page cache, because the benchmark cannot drop mapped pages or the worker reads them again at once.
A load from the store is still slower than in 0.2.1 in these runs, by 1 to 6 s. The second hash explains about 1 s, and the rest was not traced.

Each part by itself, at 7d81f7e on three other machines. The last series was cut short.

| Variant | From the store | Page cache, idle | Page cache, busy | Disk, idle | Disk, busy |
|---|---|---|---|---|---|
| In place, nothing resident | 12.0, 10.2, 15.4 | 4.2, 4.1, 4.1 | 5.4, 5.3, 5.1 | 7.0, 6.2, 7.5 | 11.2, 11.2, 11.5 |
| Resident, but copied (no `CAP_IPC_LOCK`) | 16.4, 12.0, 20.8 | 7.0, 5.0 | 9.7, 6.7 | 4.6, 4.9 | 7.5 |

A worker that cannot lock pages unmaps the resident file first, so that the copy gets its pages.

### A critical model's load

Its threads ranked with every other load. Now they have the normal priority. `critical_load_time.py` loads 512 MiB beside a 2 GiB load and
busy slots; four runs of each build on each of three machines took 0.88 to 1.60 s before (median 1.26), and 0.75 to 1.09 s after (0.97).

### `month-end` with TLS and prefetched disks

`modelpool host`, two-core workers, one gateway, pauses for partitions; one run each. P1 to P6 held.

| | Goal at 100 workers | The copy, 20 workers | In place, 40 workers | In place, 60 workers (7d81f7e, seed 2) |
|---|---|---|---|---|
| 90% of the invoice bound | 10 s | 17 s | 8 s | 8 s |
| Refused within the quota, scaled to 100 workers | 10,000 | 7,400 | 4,600 | 5,200 |
| Rise of the receipt p99 | 8 ms | 6.1 ms | 2.2 ms | 1.6 ms |
| Receipt reserve whole | 5 s | Never short | 4.88 s | 4.86 s |
| A surge's image is verified after | | 7.6 to 12.7 s | 1.1 to 3.4 s | 0.8 to 3.2 s |
| Workers that held an invoice replica before the surge | | 11 | 12 | 12 |
| Prefetched beforehand | | 39 GiB in 301 s | 93 GiB in 349 s | 146 GiB in 85 s |

- **The first column is flattered.** The cold load generator's first burst looked like a surge, whose replicas stayed as standby ones: every worker
  had the receipt model. The load before a run now begins at a sixteenth of its rate. The planner still adds invoice replicas for the base load, beyond the pinned tenth.
- **The reserve's 4.9 s:** 0.1 s until a killed worker is replaced, or 1.1 s for a paused one; 0.3 to 0.45 s to verify 512 MiB; 3 s of `load_ms`; and the
  report's sampling. The earlier 8.5 s was not reproduced, but copying 512 MiB to new memory takes 2.5 CPU seconds, at that time shared equally with the surge's load.
- The invoices settle at 92 to 93% of their bound, so the 90% mark needs nearly every replica, the slowest included.
- The mapped files count in a worker's PSS: a mean of 825 to 861 MiB, against 96.

## Hashing once

A prefetched file was hashed by its fetch, and again by each load: 1.5 to 2.7 s for 2 GiB, before `load_ms` could begin. Bytes need no second pass while they stay in memory that nothing can change.

| Case | Now |
|---|---|
| A prefetched or unused file | `ResidentImages` keeps the image that a load would make: locked under a lease, or sealed. A load takes it over |
| A large file that is being fetched | It has no name (`O_TMPFILE`), so no other program can open it. Each chunk is locked and compared with the verified buffer, and the lease begins before the file gets its name |
| Anything else | Hashed by up to four threads, as before |

The comparison covers the moment between the write and the lock, in which a page could be evicted and read again. Rejected, on paper:

- A write lease from the file's creation. Every open for an upload would break it, and it cannot become a read lease while the file is open for writing.
- inotify in place of the missing name. It joins equal events, so another writer's close could hide behind the fetch's own.
- Keeping the unlocked mapping too, for files beyond the images' memory. It proves nothing, and where the images find no memory, neither does the page cache.

The kernel cannot reclaim an image, so the images take at most two thirds of what no replica may need, and a load that lacks memory ends them. A worker whose `--memory` fills its machine has none.

2 GiB with 3 s of `load_ms`, from the change of the pool until the gateway calls the model ready, on two CPUs of a shared Intel Xeon virtual machine (`load_time.py`):

| | s |
|---|---|
| Resident, idle; busy (one run each, all nodes on those CPUs) | 3.1; 3.1 |
| From the disk, idle, other nodes on a third CPU | 4.36, 4.40, 4.42, 4.35 |
| The same with four threads instead of two (not kept) | 4.55, 4.52, 4.40, 4.51 |
| From the disk, idle, all nodes on those CPUs | 4.70, 4.69, 4.75, 4.62 |
| From the disk, busy, the same (one run) | 7.2 |
| From the store, all nodes on those CPUs: with the second hash; without it (one run each) | 10.7; 9.6 |

A load from the disk takes 2.5 CPU seconds and ends after 1.3 s, so it is at the floor of SHA-256 on two cores. I expected more threads to hide the reads; read-ahead already does.
The host may have had the virtual disk in its own cache.

## Archives

An archive's files must be real ones: Python resolves a script's path, which for a link to a `memfd` leads nowhere. A private `tmpfs`
needs a user namespace, which many containers forbid. So the files are read-only, an inotify watch covers them, and one `ioctl` before each
reply asks whether the watch has an event. After the watch has begun, the files are read once more against the archive's checksums, which
closes the gap since they were written. Two things stay unnoticed: a disk that returns other bytes for an evicted page, and a writable
mapping that the same user keeps open.
