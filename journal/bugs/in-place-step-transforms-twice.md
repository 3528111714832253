# `predict_proba` got rows that `predict` had transformed

Found by a model-run comparison with the libraries: a pipeline with `StandardScaler(copy=False)` gave 0.0 for 1.0.

**Cause.** Both methods got one object.

**Fix.** Each method gets its own copy.

**Test.** `compare_adapter.py`, which `PythonModelsTest` runs.
