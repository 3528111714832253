# At an exit, requests on idle keep-alive connections got no reply

**Found by** a model-run black-box test of requests under faults.

**Symptom.** Up to 16 requests of a pool of 300 connections were lost at each SIGTERM.

**Cause.** The drain ended at the first instant without an open call, and closed connections with unread requests.

**Fix.** `ConnectionDrain` waits until no connection has closed for 2 s. Every request in that time gets a reply with `Connection: close`, and each HTTP/2 connection then a GOAWAY with its last stream. The proxy shares this, and the graceful close of its ports. A reply ahead of the request was [withdrawn](unrequested-reply.md).

**Cost.** An exit takes 2 s longer while idle connections are open.

**Test.** `ConnectionEdgesTest.idleConnectionHasAReplyForARequestDuringTheDrain`.
