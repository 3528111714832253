# SIGTERM lost the end of a result on a slow link

**Found by** a model-run black-box test of the clients.

**Symptom.** Results of 12 MB at 40 Mbit/s ended as `UNAVAILABLE`, at gateways and at the proxy.

**Cause.** The socket was closed once the last byte was in the kernel. The client's next window update caused a reset.

**Fix.** `LingeringClose` ends the output, and discards input until the client has closed, or has acknowledged everything and has had 1 s per 512 KiB to read it. Always waiting for the client was rejected: idle ones never close.

**Cost.** An exit takes up to 20 s longer after large results, within the drain timeout.

**Test.** `ConnectionEdgesTest.drainDeliversAResultThatIsStillInTransit`.
