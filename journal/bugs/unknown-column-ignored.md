# A misspelled column was ignored

Found by a model-run comparison with the libraries: an MLflow model computed without its optional column `tip` if the request named it `tipp`.

**Cause.** The adapter read the names that it knew, and did not look at the others.

**Fix.** An unknown input gets `BAD_REQUEST`.

**Cost.** A client that sends surplus columns must stop doing so.

**Test.** `compare_adapter.py`, which `PythonModelsTest` runs.
