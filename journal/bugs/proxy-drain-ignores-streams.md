# A draining proxy kept starting the requests of a stream

**Found by** a model-run test of clients and connections.

**Symptom.** 30 s after SIGTERM, the five requests in progress failed.

**Cause.** The stream's test for a drain held only for clients of Python's h2.

**Fix.** It is the proxy's own state.

**Test.** `ProxyStreamTest.drainEndsAStreamAfterItsPendingReplies`.
