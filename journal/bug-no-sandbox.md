# Programs are not sandboxed

Recorded by the project.

**Cause.** A program runs as the worker's user, so it can write that user's files, including the installation.

**Open.** Programs lose most capabilities, but isolation needs another user or a container for each model. No fix was attempted.

**Test.** `ProgramLifecycleTest.programCannotWriteTheWorkersFiles`, expected to fail.
