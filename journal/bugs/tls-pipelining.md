# Over TLS, only the first pipelined request was answered

**Found by** a model-run black-box test of the clients.

**Symptom.** 5 of 10 requests had no reply.

**Cause.** The gateway resumed decoding with an empty buffer, which the TLS handler consumed.

**Fix.** The buffer enters the pipeline behind that handler.

**Test.** `ConnectionEdgesTest.answersEveryPipelinedRequest`.
