# At an exit, requests on idle keep-alive connections got no reply

**Found by** a model-run black-box test of requests under faults.

**Symptom.** Up to 16 requests of a pool of 300 connections were lost at each SIGTERM.

**Cause.** The drain ended at the first instant without an open call, and closed connections with unread requests.

**Fix.** `ConnectionDrain` waits until no connection has closed for 0.5 s. Waiting alone leaves a race, so each idle HTTP/1.1 connection then gets a `DRAINING` reply ahead of its next request, and each HTTP/2 one a GOAWAY with its last stream. The proxy shares this, and the graceful close of its ports.

**Cost.** An exit takes at least 0.6 s longer while connections are open. Some clients log the reply that they did not request.

**Test.** `ConnectionEdgesTest.idleConnectionHasAReplyForARequestThatCrossesTheExit`.
