# `artifacts gc` deleted an artifact seconds after an approval

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** A digest was approved for a renamed model and then revoked; gc deleted it 7 to 24 s later.

**Cause:** Only a lookup restarts the idle time, and it was skipped for a digest that any model approved.

**Fix:** Every digest that is new for a model is looked up.

**Cost:** Such an approval gets 503 while the store is down.

**Test:** `StoreSafetyTest.approvalForAnotherModelRestartsTheIdleTime`.
