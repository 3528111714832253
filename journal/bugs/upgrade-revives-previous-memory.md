# After an upgrade by a full restart, a model loads with its previous `memory`

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** The larger, previous version displaced another reserve, and the rollout stayed blocked.

**Cause:** Without a record, a completed rollout was repeated with its trial, for which the pool no longer had room.

**Fix:** The active version loads at once, and [halts if it fails](upgrade-revives-halted-digest.md).

Since [committed rollouts](../committed-rollouts.md), data without a record serves only its active version.

**Test:** `CommittedRolloutTest.dataWithoutRecordsServesItsActiveDigestAndLoadsNoOther`.
