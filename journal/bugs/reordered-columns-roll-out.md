# A version with reordered columns rolled out

Found by a model-run comparison with the libraries: clients that sent one matrix got wrong results from the retrained model.

**Cause.** The signature had only the number of columns.

**Fix.** It has their names and order too, as an optional input that the metadata does not list, so the rollout halts.

**Cost.** Such a rollout halts even if all clients send columns by name.

**Test.** `compare_adapter.py`, which `PythonModelsTest` runs.
