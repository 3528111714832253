# A short outage of a program's dependency replaced all its replicas

Suspected by a model-run test of fixes, and confirmed on a local cluster: two replicas of a program with a load time of 15 s answered 503 for 5 s, also to `ready`. Both were killed as `hung`, and the model failed for 14.3 s after the 503s had ended.

**Cause.** The [replacement of broken programs](broken-program-never-replaced.md) took 3 s of unreadiness for a permanent fault. A dependency makes all replicas unready at once, and a new process does not repair it. No release had this bug.

**Fix.** The 3 s apply only with evidence of a local fault: the socket refuses connections, or the program has fewer processes than at its load and at each of its results. Any other program gets a minute, or ten times its start time if that is longer, multiplied by a random factor from 1 to 2. So replicas are replaced at different times, and a load adds little to an outage of that length.

Rejected: never replacing such a program, because one that has lost a thread would fail for good. Loading the replacement first needs room that a full worker lacks.

**Cost.** A program that is permanently unready with all its processes fails its requests for that timeout instead of 3 s. Gateways retry them on other replicas.

**Tests.** `ProgramLifecycleTest`: `programOutlastsAnOutageOfItsDependency`, `unreadyProgramWhoseChildHasDiedIsReplaced`; `ReadinessMonitorTest`.
