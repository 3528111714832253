# A model below the top of its archive had no labels

**Found by:** a model-run test of the clients.

**How it showed:** With `classifier/model.onnx` and `classifier/labels/y.txt`, `class_count` returned no labels.

**Cause:** The replica looked for `labels` only at the top of the archive.

**Fix:** It uses the nearest such directory, from the model's own up to the top.

**Tests:** `TritonRuntimeTest.nestedOnnxModelHasItsLabelsAndTakesAnyNonzeroByteAsTrue`.
