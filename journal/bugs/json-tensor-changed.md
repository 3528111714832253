# JSON tensors were changed without an error

**Found by** a model-run black-box test of the clients.

**Symptom.** Three rows of two were regrouped for shape [2, 3], `-0` lost its sign, and FP16 `1.00048828126` became 1.0.

**Cause.** Nesting was never compared with the shape, `-0` was read as an integer, and FP16 and BF16 were rounded through FP32. Overlong UTF-8 beside an escape, and malformed UTF-8 in gRPC names, were replaced.

**Fix.** `ArrayNesting` checks every level. If the FP32 value is a midpoint, the decimal text decides its side; rounding through FP64 would only move the error to longer decimals. Malformed text gets `BAD_REQUEST`. gRPC names are limited in characters, as documented, not in bytes.

**Cost.** Nesting that contradicts the shape gets `BAD_REQUEST`, also `[[1, 2]]` for shape [2].

**Test.** `JsonExactnessTest`, a seeded property test against exact decimal arithmetic; `CodecPropertiesTest.grpcTextsAreLimitedInCharactersAndMustBeUtf8`.
