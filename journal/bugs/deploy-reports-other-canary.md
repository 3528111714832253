# `deploy` failed for a canary that was not its own

**Found by:** a model-run test of the operator's commands on real processes.

**How it showed:** Beside a halted canary, `deploy` exited with 1 at once, and its version then replaced the previous one.

**Cause:** The wait ended at any failure of the model.

**Fix:** It ignores a canary that the command has not set, and reports its own only once the active version has been judged.

**Test:** `RolloutProgressTest`.
