# Changed bytes of an unpacked file answered under the approved digest

Found by a model-run black-box test of workers: after a write through a hard link or a shared mapping, 20 of 20 results came from the changed bytes. The journal had also noted a disk that returns other bytes for an evicted page.

**Cause.** inotify watched directories, which get events only for their own names, and none for mapped writes.

**Fix.** `FilePins` maps every file when it checks it against the archive, and keeps it mapped. The kernel removes an evicted page from that mapping, and a read by another process does not put it back, so `/proc/self/pagemap` shows whether each page is still the verified one. A file is checked from each open until no process of the replica has it open or mapped.

- Pages are locked up to the model's `memory` and `RLIMIT_MEMLOCK`: of all files during the load, and then of those in use. Locking all for good would make weights that are read once take their memory twice.
- After an eviction, the 4 MiB around the page are verified and the request runs again, because a wrong page may itself have been evicted before the check. A load cannot run again in its process, so it fails with `fetch_failed`, which does not blame the artifact.
- `WriteDetection` probes the file system. A writer breaks a read lease, whose signal ends the process first. Without leases, and for [programs of root](copied-file-read-only.md), the timestamps of the files in use are compared before each result; a new status change time causes a CRC check, because a writer can reset the modification time. If mapped writes set no timestamp either, every result needs that check.

**What failed.**

| Attempt | Outcome |
|---|---|
| Reading all files again when the load ends | Missed a page that was evicted, read wrongly, evicted again and read correctly |
| Page faults as the sign of an eviction | 1 of 60 loads of 79 MB failed with 90 GiB free. The suspects are compaction, which unmaps a large folio to split it, and the JVM's own faults. Files are now written page by page, which creates no large folio (during one compaction, 512 MiB written that way had no fault, and 27 if written in blocks of 64 KiB), and the page table shows neither a migration nor a foreign fault as an eviction |
| Ignoring a fault unless `/proc/vmstat` shows a reclaim | Missed evictions of a few pages, because the kernel sums those counters in batches |
| Counting only the program's own disk reads | Missed a page that another process had read |
| Unmapping a file after 5 to 10 s without an open | A model-run black-box test found that a table of 2 GB was verified again after each pause, past the deadline |

**Cost.** A load needs room in memory for the files that it opens, and fails for as long as there is none. Writing page by page takes 0.9 s more per GiB. A replica holds one mapping per file. With 49,000 files and 900 MB, a load took 7.8 s, against 8.3 s with the second read (one run each). A request fails if its files are evicted in each of three runs and the last two results differ.

**Tests.** `ArchiveIntegrityTest`, which changes the image of a loop device, and `ArchiveVerifierTest`.
