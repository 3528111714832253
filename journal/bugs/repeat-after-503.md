# A change failed when it was repeated as its 503 asked

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** With two of three gateways paused, `keys create` and a conditional `apply` were committed and got 503.
Their repetitions got 409 and 412, and the key's secret was never shown.

**Cause:** The leader kept nothing of the first attempt.

**Fix:** The command that commits such a request also records its hash (`UnacknowledgedChange`), and the leader commits the
removal of that entry before it replies with success. An identical request of the same token that finds the entry therefore
knows that nobody has the reply: a creation replaces the unshown secret, and an `apply` whose models are still the pool's gets
its revision. An earlier fix kept the replies in the leader's memory, which a change of leader lost. Accepting every stale
revision whose models equal the pool's was rejected: two callers that increment a value from one revision would both succeed.

**Cost:** One more commit for each `apply` and each new key or token.

**No fix is possible** for a success reply that is lost after that commit. The leader sees the same requests if the reply
arrived and a second caller then sends them, and must not replace the first one's secret. The repetition gets 409 or 412,
which say what to do. It also does after a forced restore, whose state may predate the reply.

The first version compared the bodies' bytes. Its test passed and the command still failed, because each run of the command
orders the JSON fields differently; credentials are compared as parsed JSON.

**Test:** `AcknowledgementTest.everyChangeWaitsForTheGatewaysAndCanBeRepeated`. `UnconfirmedChangesTest`.
