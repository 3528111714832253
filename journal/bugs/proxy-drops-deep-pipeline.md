# The proxy dropped every reply beyond 128 pipelined requests

**Found by** a model-run black-box test of the clients.

**Symptom.** None of 200 requests had a reply.

**Cause.** The proxy decoded without a bound, and Netty's codec throws at that depth.

**Fix.** The proxy handles one request at a time, like a gateway. A window of several was rejected: a later result could take the overdraft that an earlier one needs.

**Cost.** Pipelined requests do not run concurrently.

**Test.** `ConnectionEdgesTest.answersEveryPipelinedRequest`.
