# A forking program was replaced during an outage of its dependency

**Status: open; seen in one run, no fix was attempted, and it has no test.** Found by a model-run black-box test of programs.

**Symptom.** A server that forks for each connection was unready for 20 s while its dependency failed. One of its three replicas was killed.

**Likely cause.** An [unready program](dependency-outage-replaces-replicas.md) is replaced after 3 s if it has lost a process, and such a server's
children end with their connections.
