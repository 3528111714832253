# A scan of a large unpacked archive stalls its replica

Found by a model-run black-box test: after `du` over 44,000 files, 9 critical requests got `DEADLINE`.

**Cause.** Only a request read the inotify queue. A scan between two requests overflowed it, so every file was verified before the next result.

**Fix.** A thread reads the events as they occur. After `du` or `find` over 49,000 files in 9,800 directories, the next request took 3 to 4 ms, as any other.

A first version reported opens again before it had counted the files, so with over 8,192 directories each overflow caused the next, for good.

**Still open.** inotify does not say who opened a file. A scan that reads the files, or one during a preemption of the replica, still has them verified, and requests wait for what the thread has not done yet.

**Test.** `ArchiveIntegrityTest.scanOfTheDirectoriesCausesNoVerification` and `verificationAfterAnOverflowEnds`; `readByAnUnrelatedProcessCausesNoVerification` is expected to fail.
