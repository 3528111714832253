# Changed bytes of an unpacked file answered under the approved digest

Found by a model-run black-box test of workers: after a write through a hard link or a shared mapping, 20 of 20 results came from the changed bytes. The journal had also noted a disk that returns other bytes for an evicted page.

**Cause.** inotify watched directories, which get events only for their own names, and none for mapped writes.

**Fix.** `ArchiveVerifier` checks all files again when the load ends. A file that is then open or mapped, or is opened later, gets a read lease, locked pages and a check of its CRC and modification time before the next result. A writer breaks the lease, whose signal ends the process first.

Rejected: a watch or lease for every file (50,000 exceed common limits), and locking every file (weights that are read once would take their memory twice).

**Still open.** Pages are locked only up to the model's `memory` and `RLIMIT_MEMLOCK`. Beyond that, a disk that silently returns other bytes after the check goes unnoticed; checking such a file for each result would read all of it each time. On a file system without leases, a file that stays open can be changed through a hard link.

**Cost.** A load reads its files once more, the first request that opens a file waits for its check, and files in use stay in memory.

**Test.** `ArchiveIntegrityTest`; `fileInUseThatExceedsTheModelsMemoryIsNotReadFromTheDiskAgain` is expected to fail.
