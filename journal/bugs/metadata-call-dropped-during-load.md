# A metadata call was cut off while its model loaded

**Found by** a model-run test of clients and connections.

**Symptom.** With a deadline of 60 s and a load of 36 s, the gateway closed the call after 30 s, and the proxy answered `DEADLINE` after 10 s.

**Cause.** The gateway's timeout for transfers included the wait for the load. The proxy gave every call other than inference the default deadline.

**Fix.** The timeout does not run while a query is pending. The proxy leaves the end of that wait to the gateway.

**Test.** `CallerLimitsTest.waitForALoadOutlastsTheTransferTimeout`, `ProxyStreamTest.callThatMayWaitForALoadOutlastsTheLongestDeadline`.
