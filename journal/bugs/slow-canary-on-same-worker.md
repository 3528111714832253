# A slow canary's request is not repeated on the same worker

Found by a model-run fault test of the core. Open. With the canary and the only stable replica on one worker, 3 of 36 requests got `DEADLINE` before the rollout halted. With the canary on another worker, none of 24 did.

**Cause.** `ReplicaCriteria.acceptsReplica` excludes every worker that already has an attempt of the request, so the hedge of an unproven version finds no replica.

**Not fixed.** No attempt was made. Such a hedge could exclude only the canary's replica.

**Test.** `CanaryColocationTest`, expected to fail.
