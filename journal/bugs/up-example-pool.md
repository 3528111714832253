# `up` skipped the example pool, or applied it over a saved one

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** After an interrupted first run the pool stayed empty. Without `cluster.json`, `up` reset an acknowledged
quota.

**Cause:** It took the flag `bootstrapped` in `cluster.json` for "the example pool was applied".

**Fix:** A marker file is written with a new cluster and removed once its pool has models.

**Test:** `UpCommandTest.examplePoolIsAppliedAfterAnInterruptionAndNeverAgain`.
