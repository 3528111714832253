# A `deploy` inherited the environment of a halted one

**Found by:** a model-run reading of the deployment commands.

**How it showed:** After a halted `deploy --environment`, the next `deploy` without the option would have got the failed environment, and likewise its memory, batching and threads. `measure --try-threads` copied a model without its environment.

**Cause:** The commands read the model's entry, which describes the halted version.

**Fix:** After a halt, a new digest starts from the stable version. The copy of `measure` has the environment.

**Test:** `VersionChangeTest.deployAfterAHaltStartsFromTheStableVersion` and `ThreadMeasurementTest`.
