# The results of a pipeline's calls were outside the gateway's budget

**Found by** reading, when pipelines were designed.

**Symptom.** While a pipeline's worker was paused, the gateway's memory could grow with the results of its calls.

**Cause.** A result's claim was released when the result was queued on the link to that worker.

**Fix.** `PayloadHost.lendPayload` reports when the link no longer holds the result, and the claim ends then.

**Test.** `PipelineTest.resultOfACallKeepsItsBufferUntilTheLinkHasWrittenIt`, `ByteBufPayloadsTest`. It was not shown on real processes.
