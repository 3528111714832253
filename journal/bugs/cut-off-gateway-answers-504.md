# A gateway that was cut off answered 504 or 429 until its lease ended

**Found by** a model-run check of clients' records: 48 to 64 of 86 critical requests got 504, for up to 3.9 s. The project's own check had seen the same for other models, and 429 in the first 0.5 s. Plain clients fail over only on 503.

**Cause.** Only a critical model's refusals became 503. Admission went on, because half of the silent replicas stay routable.

**Fix.** A gateway refuses every request with `POLICY_STALE` once it has heard no peer and no leader for two heartbeats, and no worker since one became suspect. Silent workers alone were rejected as the sign: a stall of all workers would make every gateway refuse.

**Limit.** Requests of the first 0.2 s still time out, since a partition and a delay look the same until then. A pool's only gateway has no peers to miss, and no other to fail over to.

**Test.** `GatewayPoolTest.isolatedGatewayRefusesSoThatEveryClientFailsOver`.
