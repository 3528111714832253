# A failing digest completes while the leader gets no reports from the gateways

Found by a model-run black-box test of the core. 119 of 119 requests then failed.

**Cause.** Without reports the model looked idle, and an idle model's canary needs no results.

**Fix.** While a registered gateway is silent to the leader and its share is not suspended, a version passes only on 20 requests of the other gateways. A first attempt required only one gateway session, which misses a cut-off gateway that has all the traffic.

**Cost.** The rollout of a quiet model waits for that gateway, and says so.

**Test.** `RolloutOutcomeTest.modelThatOnlyLooksIdleToTheLeaderProvesNothing`.
