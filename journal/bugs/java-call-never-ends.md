# A result that did not fit the heap left its future incomplete

**Found by** a model-run black-box test of the clients.

**Symptom.** `infer` waited for ever.

**Cause.** `ReplyDecoder` caught only `IOException`, after the deadline timer had been cancelled.

**Fix.** Any error completes the future. A lane also starts its checks before it sends a call, so an error there still ends at the deadline.

**Test.** `ReplyDecoderTest`.
