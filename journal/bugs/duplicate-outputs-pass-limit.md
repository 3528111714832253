# Duplicate requested outputs passed the limit of 1,024

**Found by** a model-run test of the clients.

**Symptom.** A request that named one output 2,000 times got a result, where the docs say `TOO_LARGE`.

**Cause.** The limit counted distinct names.

**Fix.** `RequestCodec` counts entries, on both protocols. Duplicates within the limit still give one output.

**Test.** `CodecMemoryTest.duplicateOutputsCountAgainstTheLimit`.
