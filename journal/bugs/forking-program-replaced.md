# A forking program was replaced during an outage of its dependency

Found by a model-run black-box test of programs.

**Symptom.** A server that forks for each connection was unready for 20 s while its dependency failed. One of its three replicas was killed.

**Cause.** An [unready program](dependency-outage-replaces-replicas.md) is replaced after 3 s if it has lost a process, and such a server's
children end with their connections.

**Fix.** Only processes that have lived since the program became ready are required. Counting the fewest processes at any result failed, because under load some child always exists. Checking only the main process would bring back [a broken program that is never replaced](broken-program-never-replaced.md).

**Test.** `ProgramLifecycleTest.childrenForEndedConnectionsAreNoLostProcesses`.
