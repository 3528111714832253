# An archive never loaded while unused cached files filled the disk

Found by a model-run black-box test of workers: 7 of 7 loads were `load_failed`.

**Cause.** The cache filled the disk to its last byte, and a failed unpacking evicted nothing.

**Fix.** Unused files leave 64 MiB free. An unpacking that lacks room reports its size; the worker evicts that much and reports `fetch_failed`, and the leader loads again.

**Test.** `ArchiveIntegrityTest.fullDiskDoesNotBlameTheArchive`.
