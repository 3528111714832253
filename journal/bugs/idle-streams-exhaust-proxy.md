# Idle streams exhausted the heap of the proxy

**Found by** a model-run test of clients and connections.

**Symptom.** About 12,000 idle streams with long headers made the proxy exit.

**Cause.** Only a relayed call was charged to the `RequestHeapBudget`. An inference stream, or a metadata call without its message, kept its headers for free.

**Fix.** Both kinds reserve their headers until they close, each with the share of one model. An inference stream's headers and key are checked when it opens. A
stream beyond the proxy's limits gets `NO_CAPACITY` instead of a reset.

**Test.** `ProxyStreamTest.idleStreamsHoldABoundedShareOfTheHeap`.
