# After most gateways had crashed, new ones did not serve, and changes got 503

**Found by** a model-run black-box test: with two of three gateways gone, three new ones answered `POLICY_STALE` for the 45 s observed.

**Cause.** The old set could not fence the first change of gateways, and no other one starts before that.

**Fix.** New gateways are then added without a vote or a share. They serve on the leader's lease and borrow quota, and get both with the next ordinary change. Adding them as voters is unsafe: the sets in between have majorities that no fence covers. The simulator found a mistake in the first version, in 3 of 1,500 seeds: a set without any voter had an empty blocking set.

**Still open.** Changes get 503 until the removals are forced, and the missing gateways keep their quota shares: without a survivor, non-critical requests get 429. Changes also get 503 while the disks of more than half of the gateways hang or are read-only. If the controllers restart too, [nothing is served](rollback-after-gateway-restart.md) until those removals. That needs no crash: controllers that stop together with their gateways exit before they have removed them, and the gateways may return under new ids.

**No fix is possible while a worker is absent too.** In one execution two of three gateways and a worker have crashed; in another they run behind a partition. The leader receives the same messages in both. In the second, those gateways receive the same messages as when the controllers are down, so P7 makes them serve for good. An acknowledgement at any time would break P5 there, and giving their shares away would break P3. A gateway whose disk takes no write would return from a restart with an older policy that it takes for its newest, so it can no more witness a revocation than a crashed one.

**A fix is possible, and was not built,** if the leader reaches every worker, because the missing gateways could then get no result. Using that would need a worker's confirmation in each lease, so that they answer no 401 or 404 either, and a fence over every worker that they have ever known. That is a new lease protocol, which gateways of 0.3.0 would not follow, and one worker that has left for good disables it.

Acknowledging a revocation of a digest once every worker has applied it was considered again, and rejected for a further reason: controllers that recover without one of their members rely on every acknowledged revision being on the disks of half of the gateways. The workers apply the committed revocation anyway.

Gateways that are lost [one at a time](../gateway-replacement.md) no longer lead here. Where most are lost at once, `status` names the command (`LeaseAuthority.findWaitCause`), and a new gateway no longer lowers the survivors' shares.

Gateways that keep their disks and [return under new ids](renamed-gateways.md) no longer lead here, unless their machines have rebooted.

**Tests.** `GatewayMembershipTest.newGatewaysServeAfterMostOthersHaveCrashed`; `changeIsAcknowledgedAfterMostGatewaysHaveCrashed` and `changeIsAcknowledgedWhileMostDisksOfGatewaysStall` are expected to fail.
