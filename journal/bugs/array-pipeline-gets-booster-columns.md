# A pipeline that was fitted on an array got its booster's column order

Found by a model-run retest of the adapter before its release: a probability was 0.85 instead of 0.20.

**Cause.** A model without column names got those of its booster whenever the counts agreed.

**Fix.** It gets them only if it passes an array on to the booster, which the load tries once.

**Test.** `compare_adapter.py`, which `PythonModelsTest` runs.
