# A change failed when it was repeated as its 503 asked

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** With two of three gateways paused, `keys create` and a conditional `apply` were committed and got 503.
Their repetitions got 409 and 412, and the key's secret was never shown.

**Cause:** The leader kept nothing of the first attempt.

**Fix:** `UnconfirmedChanges` keeps the reply, and gives it once to an identical request of the same token while the change
is still in effect. Accepting every stale revision whose models equal the pool's was rejected: two callers that increment a
value from one revision would both succeed. The replies hold secrets, so they are not replicated; after a change of leader
the repetition still gets 409 or 412, which say what to do, and nothing is lost.

The first version compared the bodies' bytes. Its test passed and the command still failed, because each run of the command
orders the JSON fields differently; credentials are compared as parsed JSON.

**Test:** `AcknowledgementTest.everyChangeWaitsForTheGatewaysAndCanBeRepeated`. `UnconfirmedChangesTest` shows the remainder,
and is expected to fail.
