# A replica can exceed its `memory`

Recorded by the project.

**Cause.** `RLIMIT_DATA` counts only one process's private mappings, a program's tree is sampled every 100 ms, and the allowance for inputs never shrinks.

**Open.** A strict limit needs a cgroup, which an unprivileged worker does not get. Lowering the allowance would put the limit below what an allocator has kept. No fix was attempted.

**Test.** `ProgramLifecycleTest.allowanceForInputsEndsWithThem`, expected to fail.
