# A program that had lost a child process failed every request for good

Found by a model-run black-box test of data paths: after one SIGKILL of a server that a shell had started, 300 of 300 requests got `MODEL_FAILED`, and the replica stayed ready.

**Cause.** The supervisor watched only the program's top process, and answered probes without asking the program.

**Fix.** After a request without an answer or with a status from 500, `ReadinessMonitor` polls the program's `ready` call. If that fails for 3 s in which the program may run, and it has no result and no long request, the replica is `hung` and is replaced. Bad inputs cannot cause that. In the same case, 20 requests now fail.

A program that fails every request and still reports itself ready is kept, because it looks like one that gets only bad inputs.

The first version also counted the polls during a long request. A model-run test of the fix found that a healthy program, which answered 503 while busy, was killed as that request ended, in 6 of 6 rounds. The 3 s now begin after it. They [no longer apply](dependency-outage-replaces-replicas.md) to a program that has all its processes and still listens.

**Tests.** `ProgramLifecycleTest.programWhoseServerHasDiedIsReplaced`, `ReadinessMonitorTest`.
