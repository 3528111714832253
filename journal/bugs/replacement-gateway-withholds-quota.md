# A replacement gateway makes its share of every quota unusable for 4.4 s

**Found by:** a model-run black-box test of recorded requests.

**Symptom:** A gateway with a new id registered while a stopped one was still a member. At
170 requests/s under a quota of 200/s, 281 requests were refused after a drain of one of two
gateways, and 130 after a crash of one of three (132 in release 0.3.0). A restart with the same
id and disk gave 19 and 0. Each variant ran once.

**Cause:** From reading the code: `GatewayRegistry.planGateways` assigns the new member a share
at once. `ShareTable.updateTargets` lowers the other shares immediately and raises the new one
only after the fence, which takes 4.1 s because of the stopped gateway, plus 0.26 s of escrow.

**Fix:** none; the bug is open, and no fix was attempted. Proposed: while a member is silent,
register a new gateway with `quota_suspended`, and restore its share once the silent member
is removed.

**Test:** none in the repository.
