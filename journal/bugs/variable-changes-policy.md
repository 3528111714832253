# A variable for another command changed a model's policy

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** A worker's `MODELPOOL_SLOTS` made `set reserve --replicas N` lower a critical model's `reserve.slots`.

**Cause:** Variables are matched by the option's name alone.

**Fix:** If the command line of `set` names any field, no field comes from the environment.

**Test:** `EnvironmentDefaultsTest.setChangesOnlyTheFieldsThatItsCommandLineNames`.
