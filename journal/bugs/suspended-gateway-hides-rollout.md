# A gateway with a suspended quota share hides a bad version

Found by a model-run fault test of the core. Open. One of three gateways was cut off from the controllers and paused once for 3 s, and then served all requests of a model. A version that missed every deadline completed its rollout, and 14 of 14 later requests failed. Without the pause, the rollout waited.

**Cause.** `RolloutTracker.checkGateways` ignores a gateway with `quota_suspended`, on the assumption that its peers do not hear it either. But `GatewayRegistry.planGateways` restores a share only when the gateway reports to the leader itself. So the leader takes the model for idle.

**Not fixed.** No attempt was made. The check could use the time since a peer last heard the gateway.

**Test.** `UndetectedFaultTest.rolloutWaitsForAServingGatewayWhoseShareIsSuspended`, expected to fail.
