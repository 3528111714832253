# A stopping server wrote a reply that no request had asked for

**Found by** a model-run soak test, whose client checks the protocol.

**Symptom.** At SIGTERM, a gateway or the proxy wrote a 503 on each idle HTTP/1.1 connection.

**Cause.** It was meant for [a request that crosses the close](sigterm-resets-idle-connections.md). By RFC 9112, section 9.2, data without an outstanding request is no valid response. A client that reads only after it has sent would take it for the reply to a request of any later time.

**Fix.** An idle connection is closed in stages (section 9.6), after 2 s instead of 0.5 s in which no connection was used.

**No fix is possible.** The first request after that silence can still cross the close, as at an idle timeout, and is not executed. The server cannot tell a silent client from one whose request is in transit; it may not answer the first, and cannot answer the second after its FIN.

**Cost.** An exit takes 1.5 s longer while idle connections are open.

**Test.** `ConnectionEdgesTest.idleConnectionIsClosedWithoutAnUnrequestedReply`; `requestThatCrossesTheCloseOfAnIdleConnectionHasAReply` is expected to fail.

A request on a new connection had [another cause](drain-loses-new-connection.md).
