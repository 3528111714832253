# Large conversions exhausted a gateway's direct memory

**Found by** a model-run black-box test.

**Symptom.** With 16 callers of 28 MB results as JSON on four codec threads, a link to a worker closed with `OutOfMemoryError`, and the gateway's resident memory reached 1,344 MiB.

**Cause.** What a step creates is reserved only after the step, and a decompressed body only after the next one. Each thread held up to 190 MB, because a growing reply was copied.

**Fix.** A large reply grows in chunks, which alone was not enough. Beyond 16 MiB, a step needs its priority class's one permit (`StepAllocator`). A decompressed body is reserved at once.

**Cost.** Conversions above 16 MiB run one at a time for critical models, and one at a time for the others.

**Test.** `StepAllocatorTest`, `CodecMemoryTest.growingReplyIsNotCopied`.
