# The proxy cut off a large result after a half-close

**Found by** a model-run black-box test of the clients.

**Symptom.** 4 of 16 MB arrived.

**Cause.** Netty 4.2.21 removes such a socket from epoll, and then cannot wait for room. Only the gateway worked around that.

**Fix.** Both use `HalfCloseHandler`, which registers the socket again for each flush. A half-close directly after the TLS handshake is passed on too.

**Test.** `ConnectionEdgesTest.sendsLargeResultsWholeAfterAHalfClose`.
