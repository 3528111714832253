# Calls for statistics stalled the routing loop

**Found by** a model-run test of clients and connections.

**Symptom.** One connection with 4,000 open calls of `GET /v2/models/stats` failed nearly all critical requests of another key.

**Cause.** Each metadata call was a task of the routing loop, without a limit on their number or time.

**Fix.** Every call other than inference is a `MetadataCall`, with a permit of its key and a turn in a `QueryQueue` ([design](../metadata-limits.md)).

**Test.** `CallerLimitsTest.queriesOfConnectionsTakeTurnsAndYieldTheRoutingLoop` and `everyRouteRefusesACallerBeyondItsShareAndServesAnother`.

**Cost.** A gateway answers fewer metadata calls per second, because each kind gets a fifth of the loop.
