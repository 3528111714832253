# A raw `BOOL` byte above 1 gave a wrong ONNX result

**Found by:** a model-run test of the clients.

**How it showed:** `Not` returned true for the byte 255, which NumPy and the pool's codecs read as true.

**Cause:** `OnnxValues.createInput` copied the bytes, and ONNX Runtime's kernels assume 0 or 1.

**Fix:** Each nonzero byte becomes 1. That costs one more pass over a `BOOL` input.

**Tests:** `TritonRuntimeTest.nestedOnnxModelHasItsLabelsAndTakesAnyNonzeroByteAsTrue`.
