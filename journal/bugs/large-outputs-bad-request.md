# Outputs above their limit got BAD_REQUEST

**Found by** a model-run test with large ONNX outputs.

**Symptom.** An output of 84 MB got `BAD_REQUEST`. docs/outcomes.md says `TOO_LARGE` for a reply that exceeds a limit, and a gateway gave that for an encoded result above 80 MiB.

**Cause.** The model process checks its own limit of 76 MiB, and could only report invalid inputs.

**Fix.** It has a reply of its own for that limit, in every runtime, and the worker sets `Completed.outputs_too_large`. The status stays `INVALID_INPUT`, because a 0.3.0 gateway would take a new one for a failure of the model.

**Cost.** The status of such a reply changes from 400 to 413, and from `INVALID_ARGUMENT` to `OUT_OF_RANGE`. Its outcome is still `invalid`.

**Test.** `OnnxRuntimeTest`, whose script had expected `BAD_REQUEST`.
