# A disk that was full for a moment blocks changes while another controller is down

**Status: fixed for one disk.** Found by a model-run black-box test of the control plane.

**Symptom.** One of three controllers was down. A second's disk filled and was freed, and no change succeeded until the first returned.

**Cause.** A failed write stops the Raft server, and the supervisor then treated its own process as restarted, with a disk of unknown age.

**Fix.** `FailureStop` keeps the term, the flushed index and the running members in memory. If the log still holds that much and those members have kept running, the server resumes as after a clean stop.

**Not fixed.** If the disks of a majority fail together, no witness keeps running. They start as in a restart of all, which waits for everyone in `--peers` (`restart-waits-for-absent-member.md`).

**Tests.** `DiskFailureTest.memberResumesAfterAFailedWriteBesideAnAbsentOne`, `StopReportsTest.stopAfterAFailedWriteNeedsTheWholeLogAndTheSameWitness`.
