# A program could read the worker's key and environment

Recorded by the project: under root a program read `/proc/PID/environ` of the worker, and without Landlock it started with only a warning.

**Cause.** `CAP_PERFMON` and `CAP_SYS_ADMIN` bypass the check that Landlock hooks. Nothing verified that a secret was hidden.

**Fix.** The thread that starts the program drops all but nine capabilities, and then tries to read each secret, including the worker's environment if it has `AWS_SECRET_ACCESS_KEY`. If it can, the load fails. A kernel without Landlock was not available, so the test makes a key readable through a hard link.

**Cost.** A worker with secrets runs no programs on a kernel without Landlock.

**Test.** `ProcessRuntimeTest.programCannotReadTheWorkersSecrets`, `ProgramLifecycleTest.programIsNotStartedIfASecretCannotBeHidden`.
