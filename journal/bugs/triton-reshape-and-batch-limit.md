# `reshape` and `max_batch_size` were ignored

**Found by:** a model-run test of 0.5.0 with real libraries and Triton repositories.

**How it showed:** A weight of shape [rows, 1] was broadcast where the model expected [rows], and a model for one row answered one of two. Both replies had status 200.

**Cause:** `import` only printed a note for `reshape`, and the adapter declared the batch dimension as unlimited.

**Fix:** `TensorConverter` reshapes and checks the rows around every backend of the adapter, also for stored Python models. `ReshapedModel` reshapes for ONNX.

**Tests:** `TritonRuntimeTest.pythonModelGetsTheShapesAndLimitsOfItsConfiguration` and `onnxModelHasTheShapesOfItsReshapes`.

**Cost:** An ONNX model with a `reshape` becomes an archive, with the new file `triton_reshape.json`.
