# An idle model answered from its old digest long after a rollout

**Found by:** a model-run audit of 0.4.0.

**How it showed:** 45 s after an acknowledged `rollout start` of a model without a replica, 39 of its next 60 results came from the old digest.

**Cause:** Nothing loaded the model, so its trial began with the next request, and gave the new version at most a quarter of them.

**Fix:** The new version is loaded and checked at once, and the old one remains its rollback until the first result; see [committed rollouts](../committed-rollouts.md#idle-models).

**Test:** `IdleRolloutTest`.
