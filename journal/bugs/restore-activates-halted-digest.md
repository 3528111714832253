# A restore into a new cluster activated a digest that had halted

**Found by:** a model-run review of the restore, and then shown on real processes.

**How it showed:** The backup held a halted rollout. After `snapshot restore` into a pool without that model, the halted digest served, and could not halt.

**Cause:** The restore applied only the models. The active digest of a new model is its first version, which has no fallback.

**Fix:** The command that adds a model from a backup also carries its rollout record. For a backup of 0.3.0, that is derived from the backup's history.
A model that the pool already has keeps its own record, so the backup's digest gets a trial.

**Test:** `CommittedRolloutTest.modelFromABackupKeepsItsHalt`, `PlacementTest.restoreOfAHaltedRolloutIntoAnEmptyPoolServesTheProvenDigest`.
