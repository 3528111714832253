# Closing a connection to the proxy did not cancel its request

**Found by** a model-run black-box test of the clients.

**Symptom.** Abandoned requests kept their slots.

**Cause.** The proxy took every FIN for a half-close.

**Fix.** `HalfCloseHandler.probeClient` writes the reply's first bytes ahead; a closed socket answers with a reset.

**Test.** `ConnectionEdgesTest.closedConnectionCancelsItsRequest`.
