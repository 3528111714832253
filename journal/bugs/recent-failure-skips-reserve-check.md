# For 60 s after a crash, a reserve that cannot be placed is accepted

**Found by:** a model-run black-box test of rollouts and reserves.

**How it showed:** A raised critical reserve then evicted another model's only pinned replica.

**Cause:** `ChangeCheck` left out a model with a recent failure, because the search avoids workers on which loads have failed.

**Fix:** The check searches as if no load had failed. The first version of this fix still saw the failures, so one failing model blocked every raise.

**Test:** `RepackingTest.recentCrashChangesNoVerdictOnARaisedReserve` and `modelWhoseLoadsFailBlocksNoChangeOfAnother`.
