# A failed `deploy --max-batch-size` batched the previous version

**Found by:** a model-run test of the operator's commands on real processes.

**How it showed:** The previous version, whose rows depend on each other, gave wrong numbers in 94 of 120 results, also after an undo.

**Cause:** Batching and threads belonged to the model, so they reached every version at once, and no undo took them back.

**Fix:** Each version has a stored definition, which workers, the planner, undos and revocations use. See [whole versions](../whole-versions.md).

**Cost:** While a rollout is under way or halted, raising `max_batch_size` no longer reaches the stable version. A worker of 0.5.0 behaves as before until it is upgraded.

**Test:** `VersionPropertyTest`.
