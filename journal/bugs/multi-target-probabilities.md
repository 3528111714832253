# The probabilities of several targets were transposed

Found by a model-run comparison with the libraries: `predict_proba` had the shape [targets, rows, classes], or failed every request.

**Cause.** The method returns a list of arrays, which was converted to one array.

**Fix.** Each target has its own output.

**Test.** `compare_adapter.py`, which `PythonModelsTest` runs.
