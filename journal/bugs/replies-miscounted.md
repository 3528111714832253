# A gateway's counters disagreed with its replies

**Found by** a model-run black-box test of real models.

**Symptom.** `UNKNOWN_MODEL` was counted nowhere, and a result that became `TOO_LARGE` counted as a result.

**Cause.** The router counted before the front end had encoded or refused.

**Fix.** `ReplyCounts` is updated where the reply is written. Requests for a model that the pool lacks count in `invalid_requests_total`.

**Cost.** `requests_total` and the latency histogram also include the front end's refusals and encoding time.

**Test.** `ReplyDeliveryTest.unknownModelIsCounted`, `InferenceProtocolTest.repliesAreCountedAsTheyAreWritten`.
