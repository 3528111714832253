# A program without requests used CPU time without a limit

Suspected by a model-run review, and confirmed by a test with real processes. Background threads ran on the shared slots, where they compete with other models' guaranteed shares.

**Cause.** A program was stopped only while it had requests and all were suspended.

**Fix.** CPU time beyond that of the slots which its requests hold comes from a token bucket: 2 s, refilled by a tenth of one CPU. While that is empty, the program is stopped between requests, for about 1 s at a time; a model-run review noted that longer stops could trip a server's own heartbeats. A program that is busy on several CPUs therefore gets a tenth of each. Stopping every idle program was rejected, because timers and garbage collection would then delay requests.

**Cost.** Long background work after the load takes up to ten times longer, also on an idle worker.

**Test.** `ProgramResourcesTest.busyBackgroundProcessIsStoppedBetweenRequests`, and `BackgroundCpuBudgetTest` for the length of a stop.
