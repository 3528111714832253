# Clients that drop their streams at a graceful GOAWAY lost requests

**Found by** a model-run check whose client used Python's h2.

**Symptom.** Open requests were lost when another gateway started, every 30 minutes, and at SIGTERM.

**Cause.** RFC 9113 lets streams finish after a GOAWAY, but such a client treats it as the end of the connection.

**Fix.** `Http2Retirement`, in the gateway and the proxy, writes the GOAWAY together with a reply that leaves no stream open.

| Client | While the server runs | At SIGTERM |
|---|---|---|
| Sends the settings of h2, one stream at a time | With its next reply | The same |
| Sends them, and has had two streams open | Never, because a request may be in transit at any moment | New requests get `DRAINING` until the connection has been idle for 10 ms |
| Any other | With such a reply, or after 1 s | At once |

Waiting without a limit for every client would never move a busy gRPC channel, and would refuse its calls at SIGTERM.
A client's behaviour cannot be probed, since a GOAWAY cannot be taken back. A limit of zero streams would stall new calls
for as long as the longest open one. A request of h2 that crosses the GOAWAY is above its last stream id, which says that it may be repeated.

With httpx and an age limit of 2 s, 30 of 945 requests were lost before, and 0 of 925 after. A GOAWAY together with the last
of several concurrent replies still failed three calls, hence the 10 ms.

**Cost.** A connection of h2 with concurrent requests is not rebalanced.

**Test.** `ReplyDeliveryTest.retirementWaitsForOpenStreams` and the two after it; `ConnectionEdgesTest.clientThatDropsStreamsGetsGoAwayOnlyAfterItsReply`.
