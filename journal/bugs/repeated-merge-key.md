# A second `<<` key in a pool file lost silently

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** A model with `<<: *defaults` and `<<: *critical` became `bulk`.

**Cause:** The YAML library merges before it checks for duplicate keys.

**Fix:** `MergeKeyCheck` refuses it, and names the list form.

**Test:** `PoolFileTest.repeatedMergeKeyIsRefused`.
