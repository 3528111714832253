# A gateway that stalled repeatedly caused quota refusals of a critical model

**Found by** a run in which one gateway of three stalled for a quarter of the time, 20 to 300 ms at once.

**Symptom.** 264 of 26,895 receipts got `QUOTA_EXCEEDED` at 83% of their quota. Another seed had none.

**Cause.** The stalling gateway was the model's aggregator. Callers avoided it, so the others lived on its share. At each stall one of them
took over, waited 30 ms for the shares, and then took its own empty bucket for an exhausted quota. Its overdraft covered the first stalls, but is renewed only after
a quiet second. A missed heartbeat would have shown the stall only after 200 to 300 ms.

**Fix.** For a critical model, the quota is not exhausted while a peer in contact owes its answer, which is at most 400 ms. Requests are admitted
and charged as debt meanwhile. The same run then had no refusal, and neither had two other seeds.

**What remains.** The stalled bucket overflows, so that debt is repaid from the other shares. In 540 virtual-time runs of 40 s, one still had 8 refusals
(seed 21, with a quota of 720 and lasting avoidance). Forgiving the debt would end those, but a peer that lends to a competing aggregator is silent too, and an overload
would then be admitted beyond the quota.

**Test.** `QuotaOverdraftTest.repeatedStallsOfOneGatewayRefuseNoCriticalRequestWithinTheQuota`; two of its cases failed before.
