# An interrupted push left parts in S3

**Found by** a model-run audit, on a mock server.

**Symptom.** Interrupted pushes left 108 and 118 MiB, which S3 bills and `artifacts gc` did not see.

**Cause.** A multipart upload was aborted only after an exception, and not when the process exited.

**Fix.** A shutdown hook aborts the open uploads. For a killed process, `artifacts gc` aborts uploads whose newest part is older than
`--min-age`; the start of an upload would not tell a dead one from a long one. Without the permission for that it only warns.

**Test.** `S3StoreTest.uploadOfADeadProcessIsAbortedOnceItIsIdle`. The hook has no test in the repository; it was checked once with SIGTERM against SeaweedFS.
