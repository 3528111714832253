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

**Open.** The last three need a change of ONNX Runtime. Refusing such graphs was rejected: whether `Resize` differs depends on the request's scales, and models that were validated on ONNX Runtime would stop loading.

**Test.** `OnnxConformanceTest`, expected to fail.
