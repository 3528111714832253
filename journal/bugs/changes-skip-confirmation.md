# Tokens and drains were acknowledged before any gateway had them

**Found by:** a model-run black-box test of the controllers.

**How it showed:** A forced restore beside a partition lost 2 of 2 acknowledged admin tokens.

**Cause:** Each route had to call `awaitAcknowledgement` itself. The creation of a token, `drain`, `uncordon` and the removal
of a worker did not, so the gateways, whose policy a forced restore respects, could lack the change.

**Fix:** Those routes use `StateWriter.changePolicy` or `UnconfirmedChanges`, which both wait. A change of members ends the
term and waits for the new group instead, and a forced removal of a gateway cannot wait for the gateways that it removes.

**Cost:** Like every other change, these get 503 while fewer than half of the gateways reach the leader.

**Test:** `AcknowledgementTest.everyChangeWaitsForTheGatewaysAndCanBeRepeated`.
