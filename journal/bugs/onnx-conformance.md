# Three ONNX test cases give other outputs than their data

Recorded by the project's conformance run. With the test data of onnx 1.22, 1,502 of 1,523 cases pass in the pool, and none passes only outside it.

**Cause.** All 21 differences also occur in ONNX Runtime outside the pool.

| Cases | Difference |
|---|---|
| 10 `DFT` and `STFT` | Rounding: at most 4e-7 of the largest element, where 0 is expected |
| 4 training `Dropout` | Another random generator, by the operator's definition; not compared |
| 2 `Attention` | Masked elements of `qk_matmul_output` are the lowest float instead of minus infinity |
| 2 (`Attention`, `ConvInteger`) | Rejected with `BAD_REQUEST` |
| 2 `Resize` that downsample by `scales` with `align_corners` | Other values, such as 4 for 3.14 |
| 1 `MaxUnpool` with `output_shape` | Elements at other indexes |

**The last three follow the operators' specification, and the test data does not.** ONNX Runtime excludes the three cases from its own tests.

- `Resize`: the specification gives `x_original = x_resized * (length_original - 1) / (length_resized - 1)`, with `length_resized` "the length of the resized tensor". For 4 elements and a scale of 0.6 that is 1 * 3 / (2 - 1), the last element, which the pool returns. The test data divides by 2.4 - 1, so its corners are not aligned. Its author [intended that](https://github.com/onnx/onnx/issues/2462), but opset 19 calls the fractional length `output_width` and does not use it in this formula.
- `MaxUnpool`: the specification says that pooling its result "should give back the original input". For `MaxPool` and then `MaxUnpool` of a 5 by 5 image, the pool returns each maximum to its index. The reference evaluator of onnx 1.21, which follows the test data, raised `IndexError` for one image, and for another moved two of four maxima to other windows. ONNX Runtime once behaved like the test data, and [fixed that as a bug](https://github.com/microsoft/onnxruntime/pull/2193).

Rewriting such graphs would therefore make right results wrong, and a refusal would stop models that work. The runtime is unchanged.

**Test.** `OnnxConformanceTest` checks the specification's formula and the round trip. It replaces a test that expected the test data's 3.14.
