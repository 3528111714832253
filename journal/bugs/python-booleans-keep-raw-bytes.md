# A Python model got booleans other than 0 and 1

Found by a model-run check of the clients: a raw `BOOL` byte of 255 gave a wrong result in ONNX Runtime, and the Python adapter passed such bytes on too.

**Cause.** The contents were copied unchanged.

**Fix.** The adapter converts each nonzero byte to 1.

**Test.** `PythonRuntimeTest.everyNonzeroBooleanIsOne`.
