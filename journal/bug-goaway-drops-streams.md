# Clients that drop their streams at a graceful GOAWAY lose requests (open)

**Found by** a model-run check whose client used Python's h2.

**Symptom.** Open requests are lost when another gateway starts, and every 30 minutes.

**Cause.** RFC 9113 lets streams finish after a GOAWAY, but such a client treats it as the end of the connection.

**Fix.** None. GOAWAY is the only way to move an HTTP/2 client. Waiting for an instant without streams would never move a busy client, and a request in transit would still be lost. `--max-connection-age 0s` sends none before SIGTERM.

**Test.** `ReplyDeliveryTest.retirementWaitsForOpenStreams` is expected to fail.
