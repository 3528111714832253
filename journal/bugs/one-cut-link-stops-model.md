# One cut link stops a model at a gateway, beside empty workers

**Found by:** a model-run black-box test of the core.

**How it showed:** 20 to 30 s after the link to the worker with the only replica was cut, 100 of 100 requests got
`MODEL_LOADING`, and nothing loaded.

**Cause:** The leader ignored a link that only a minority of the gateways lacked, and the replica covered the demand.

**Fix:** If a gateway has requests for a model and has reached none of its replicas for 2.5 s, an elastic replica loads on a
worker that it reaches, within `max_replicas`. Refusals until then are not marked as degraded.

**Test:** `ReachabilityTest.gatewayThatReachesNoReplicaOfAModelGetsOne`.
