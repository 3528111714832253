# Ensembles did not adapt batch dimensions, or pass on ids and labels

**Found by:** a model-run test of 0.5.0 with real libraries and Triton repositories.

**How it showed:** An unbatched ensemble with a batched step failed every request, a step's `request_id()` was empty, and `class_count` lacked the step's labels.

**Cause:** The ensemble knew nothing of its steps' configurations, and removed the id from the parameters.

**Fix:** `import` reads the configurations beside the ensemble. The adapter adds or strips a batch dimension of 1 as Triton's scheduler does, passes on the id, and runs only the steps that the requested outputs need.

**Tests:** `TritonRuntimeTest.ensembleAdaptsTheBatchDimensionAndPassesOnTheRequestId`, `PackingTest.ensembleTakesLabelsAndBatchDimensionsFromItsSteps`.
