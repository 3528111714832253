# The requests of a Triton Python model were joined

**Found by:** a model-run test of 0.5.0 with real libraries and Triton repositories.

**How it showed:** With `dynamic_batching`, 82 to 93 of 96 concurrent replies of a model that normalizes its rows were wrong.

**Cause:** `import` turned `dynamic_batching` into `batching` for every backend. Triton's Python backend passes `execute` a list of separate requests.

**Fix:** `import` sets no `batching` for this backend. The adapter also tells its replica that the model cannot be joined, which corrects the entries that 0.5.0 has stored.

**Tests:** `TritonRuntimeTest.requestsOfAPythonModelAreNeverJoined`, `PackingTest.pythonModelKeepsItsFilesAndNamesItsEnvironment`.

**Cost:** Such a model loses the throughput of joined runs. It was not measured.
