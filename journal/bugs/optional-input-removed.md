# A rollout that drops an optional input completes

Found by a model-run black-box test of rollouts. 20 of 20 requests with that input then got 400.

**Cause.** Optional inputs were left to the count of rejections, and 5% is below its margin.

**Fix.** The first 16 are compared like required ones, and the next 2,048 by a hash of name and datatype. See [rollout records](../rollout-records.md).

**Cost.** An ONNX export that declares its weights as inputs halts if it renames or reshapes them.

**Test.** `RolloutSafetyTest.optionalInputsAndFixedOutputDimensionsMustStay`.
