# A replacement gateway makes its share of every quota unusable for 4.4 s

**Found by:** a model-run black-box test of recorded requests.

**Symptom:** A gateway with a new id registered while a stopped one was still a member. At
170 requests/s under a quota of 200/s, 281 requests were refused after a drain of one of two
gateways, and 130 after a crash of one of three (132 in release 0.3.0). A restart with the same
id and disk gave 19 and 0. Each variant ran once.

**Cause:** From reading the code: `GatewayRegistry.planGateways` assigns the new member a share
at once. `ShareTable.updateTargets` lowers the other shares immediately and raises the new one
only after the fence, which takes 4.1 s because of the stopped gateway, plus 0.26 s of escrow.

**Fix:** a new gateway is registered without a share, and borrows tokens. It gets its share in the next change, whose fence
no longer waits for the stopped gateway ([the design](../gateway-replacement.md)). The 0.26 s of escrow remain.

**Test:** `GatewayReplacementTest.successorLowersNoShareWhileTheFenceWaits`.
