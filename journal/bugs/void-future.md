# The proxy logged "void future" when a connection closed

**Found by** a model-run test of the clients, which opened and closed many Java clients.

**Symptom.** One warning with `IllegalStateException: void future`. It came from another run than the [calls without a reply](starved-proxy-replies-late.md), and lost nothing.

**Cause.** A channel that closes while it moves between threads gets no `channelInactive`, so the proxy closes its HTTP/2 streams itself. If Netty's codec had closed them first, with a void promise, the second close tried to add a listener to that promise. The gateway had the same code.

**Fix.** Both passed the codec's own promise. The [server that replaced them](../http-server.md) closes its streams without one.

**Test.** the end of every `Http2ServerConnectionTest`, and `ReplyDeliveryTest.callsCanBeClosedAfterTheCodecHasClosedItsStreams`.
