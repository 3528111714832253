# Without `CAP_SYS_NICE`, a model that becomes critical keeps its low priority

Recorded by the project. A CPU quota without a cpuset also throttles all models together.

**Cause.** The kernel does not let such a worker raise a priority.

**Open.** It needs a rollout of the replicas when the priority rises. No fix was attempted.

**Test.** `CpuIsolationTest.modelThatBecomesCriticalGetsItsPriorityWithoutPrivileges`, expected to fail.
