# After an undo, the next failing digest completes

**Found by:** a model-run black-box test of rollouts.

**How it showed:** B failed every request for a minute and was undone. C then completed while it failed 40%.

**Cause:** The error ratio with which a new version is compared was kept for the model, across versions.

**Fix:** It begins anew when the proven version changes.

**Test:** `RolloutOutcomeTest.errorsOfAnUndoneVersionExcuseNoOther`.
