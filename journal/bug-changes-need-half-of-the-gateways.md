# After most gateways had crashed, new ones did not serve, and changes got 503

**Found by** a model-run black-box test: with two of three gateways gone, three new ones answered `POLICY_STALE` for the 45 s observed.

**Cause.** The old set could not fence the first change of gateways, and no other one starts before that.

**Fix.** New gateways are then added without a vote or a share. They serve on the leader's lease and borrow quota, and get both with the next ordinary change. Adding them as voters is unsafe: the sets in between have majorities that no fence covers. The simulator found a mistake in the first version, in 3 of 1,500 seeds: a set without any voter had an empty blocking set.

**Still open.** Changes get 503 until the removals are forced, and the missing gateways keep their quota shares: without a survivor, non-critical requests get 429. The missing majority may be serving behind a partition, as P7 requires, and an acknowledgement would then break P5. The leader cannot tell the two apart, so no fix keeps both promises.

**Tests.** `GatewayMembershipTest.newGatewaysServeAfterMostOthersHaveCrashed`; `changeIsAcknowledgedAfterMostGatewaysHaveCrashed` is expected to fail.
