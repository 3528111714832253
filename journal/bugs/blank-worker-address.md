# One worker's invalid address cut every gateway off from the leader

**Found by** a model-run test of bad options. With `--advertise-host '[]'` on one worker, the gateways lost the leader 2,738 times in 40 s, and every change got 503.

**Cause.** `Address` accepted a host that it could not parse again. The leader stored it, and the exception closed each gateway's link to the leader.

**Fix.** `Address` has one rule for hosts. A node refuses to start with such an option, the leader refuses such a hello, and a gateway skips a stored address that it cannot dial.

**Test.** `NodeSessionsTest.refusesAWorkerWhoseAddressNoGatewayCouldDial`.
