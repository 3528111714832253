# A gateway that reaches no controller starts no load

Found by a model-run fault test of the core. Open. One of three gateways reached its peers and the workers, but no controller. In 25 s, 49 of 49 requests for a model without a replica got `MODEL_LOADING` there. None was marked as degraded, so no client tried another gateway, which would have served it.

**Cause.** A gateway reports demand only over its own link to the leader, and `GatewayCore.isDegraded` ignores a missing leader.

**Not fixed.** No attempt was made. A peer could relay the demand, or the gateway could mark these failures while a peer has a leader.

**Test.** `GatewayOutageTest.gatewayWithoutControllersStartsALoadOrIsDegraded`, expected to fail.
