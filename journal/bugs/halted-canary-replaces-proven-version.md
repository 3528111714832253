# A canary that halted on errors completes after `rollout promote`

**Found by:** a model-run black-box test of rollouts.

**How it showed:** On an idle model, the promoted digest completed, and then failed every request.

**Cause:** A halt on the first report skipped the flag that requires a result. An abort or an undo dropped that flag too.

**Fix:** Every halt with errors sets it, and the record keeps it for the last eight such versions.

**Test:** `RolloutOutcomeTest.versionThatHaltedOnErrorsNeedsAResultInItsNextRollout`.
