# A program could not write its own files in `/proc`

Found by a model-run black-box test of the [sandbox](no-sandbox.md): with an S3 key in the worker's environment, `pthread_setname_np` failed.

**Cause.** The worker's `/proc/PID/environ` was a protected path, so only the processes that existed at the program's start got a rule.

**Fix.** `/proc` is exempt. Landlock hides other processes' secrets without a rule.

**Test.** `ProgramSandboxTest.programCanWriteItsOwnFilesInProc`.
