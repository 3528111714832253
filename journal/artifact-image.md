# Loading exactly the verified bytes

## Problem

The worker verified a cached file and then gave its path to the model process. A file that was overwritten in between gave 50 wrong
results of 50 under the approved digest, and a mapped file could change later too. The same path was slow: on a saturated two-core
machine, a 2 GiB model with 3 s of `load_ms` took 10.7 s from the disk cache.

## Options

| Option | Why not, or why |
|---|---|
| Map the cached file and hash the mapping, under a read lease | No copy. But a lease is broken after 45 s, which a paused worker outlasts, and an evicted page is read from the disk again unverified. Not built |
| fs-verity | Needs a file system that was created with it. Not built |
| The model process reads into private memory and hashes | Every runtime would need the code, and small replicas have no SHA-256 intrinsic. Not built |
| The worker writes each chunk from the buffer in which it was verified to a `memfd`, and seals it (**chosen**) | No privilege and no cooperation; not even root can write to it. It costs one copy |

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

## Archives

An archive's files must be real ones: Python resolves a script's path, which for a link to a `memfd` leads nowhere. A private `tmpfs`
needs a user namespace, which many containers forbid. So the files are read-only, an inotify watch covers them, and one `ioctl` before each
reply asks whether the watch has an event. After the watch has begun, the files are read once more against the archive's checksums, which
closes the gap since they were written. Two things stay unnoticed: a disk that returns other bytes for an evicted page, and a writable
mapping that the same user keeps open.
