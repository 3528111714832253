# One worker that could not load a critical model took every retry

**Found by** a model-run check of residency on real processes.

**Symptom.** One worker's Python lacked NumPy. After one crash of the replica on the healthy worker, the model had no replica for good.

**Cause.** That worker's failures counted against the model, so only one load was allowed every 16 s. The search had no cost for earlier failures, and chose the faulty worker because it was empty.

**Fix.** `LoadFailures` counts each worker's failed loads of a version, and the searches prefer the worker with the fewest. The counts expire together, 60 s after the last failure. Repeated failures of one worker do not count against a version that serves elsewhere. A worker's first failure still does, so that a version whose loads have begun to fail everywhere causes no storm of loads.

**Test.** `PlannerReserveTest.crashedReplicaReturnsToTheOnlyWorkerThatCanLoadIt`.
