# Large category ids got a neighbour's prediction

Found by a model-run comparison with the libraries: the ids 40000001 to 40000004, sent as the `FP32` of the metadata, gave one prediction for two ids.

**Cause.** The categories were rounded to the request's datatype, and the last of the equal ones won.

**Fix.** A value that may be a rounded integer is refused, and the metadata of such a model lists `FP64`. Of the same kind: LightGBM rounded a matrix of integers to `float32`, and a data frame of results could round its integer column.

**Test.** `compare_adapter.py`, which `PythonModelsTest` runs.
