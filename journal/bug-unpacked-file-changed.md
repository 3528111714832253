# Changed bytes of an unpacked file answered under the approved digest

Found by a model-run black-box test of workers: after a write through a hard link or a shared mapping, 20 of 20 results came from the changed bytes. The journal had also noted a disk that returns other bytes for an evicted page.

**Cause.** inotify watched directories, which get events only for their own names, and none for mapped writes.

**Fix.** `ArchiveVerifier` checks all files again when the load ends. A file that is then open or mapped, or is opened later, gets a read lease, locked pages and a check of its CRC and modification time before the next result. A writer breaks the lease, whose signal ends the process first.

Rejected: a watch or lease for every file (50,000 exceed common limits), and locking every file (weights that are read once would take their memory twice).

Pages are locked only up to the model's `memory` and `RLIMIT_MEMLOCK`. Checking the others for each result would read all of them each time, so `FileMapping` detects their eviction instead. It keeps them mapped, and reads one byte of each page before a result. Only an evicted page causes a fault, even if the program has read it again since. Its 4 MiB are then verified, and the request runs again, because the wrong page may itself have been evicted before the check.

Compaction also unmaps pages, so a fault causes a new run only if the kernel's counters show a reclaim since the previous one. A file that no process has opened for 5 to 10 s is not checked until its next open. A first version unmapped it, and a model-run black-box test found that a table of 2 GB was then verified again after each pause, past the deadline.

**Still open.** During the load, a page can be evicted, read wrongly by the program, evicted again, and read correctly by the final check. An attempt kept all files mapped from their first check, and failed the load after a fault in one that it had opened, if the machine had read from a disk. But 1 of 60 loads of 79 MB then failed on a machine with 90 GiB free and no reclaim, presumably through compaction, and larger archives would fail more often. Counting only the program's own reads missed a page that another process had read. The attempt was removed. On a file system without leases, a file that stays open can be changed through a hard link.

**Cost.** A load reads its files once more, the first request that opens a file waits for its check, and files in use stay in memory. With 768 MiB of unlocked files in use, the median of 200 requests rose from 3.6 to 8.4 ms (one run, busy machine). Each unlocked file adds two system calls. A request whose files are evicted in each of three runs fails.

**Test.** `ArchiveIntegrityTest`, which changes the image of a loop device. `diskThatReturnsOtherBytesOnceDuringTheLoadGivesNoWrongResult` is expected to fail.
