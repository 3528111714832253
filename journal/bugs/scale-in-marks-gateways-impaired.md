# After most workers had stopped, every gateway acted as if it were cut off

**Found by** a model-run black-box test: after SIGTERM to three of five workers, critical requests over their quota got 503 instead of 429.

**Cause.** Stopped workers stay in the directory for an hour, and a gateway that reached fewer than half of those took itself for the cause.

**Fix.** Gateways tell each other how many workers they reach. Missing workers impair a gateway only if it reaches none, hears no peer, or a peer reaches more. Unlike a list from the leader, this also covers crashes while the controllers are down.

**Test.** `GatewayPoolTest.workersThatNoGatewayReachesDegradeNoGateway`.
