# A gateway that stalled repeatedly caused quota refusals of a critical model

**Found by** a run in which one gateway of three stalled for a quarter of the time, 20 to 300 ms at once.

**Symptom.** 264 of 26,895 receipts got `QUOTA_EXCEEDED` at 83% of their quota. Another seed had none.

**Cause.** The stalling gateway was the model's aggregator. Callers avoided it, so the others lived on its share. At each stall one of them
took over, waited 30 ms for the shares, and then took its own empty bucket for an exhausted quota. Its overdraft covered the first stalls, but is renewed only after
a quiet second. A missed heartbeat would have shown the stall only after 200 to 300 ms.

**Fix.** For a critical model, the quota is not exhausted while a peer in contact owes its answer, which is at most 400 ms. Requests are admitted
and charged as debt meanwhile. The same run then had no refusal, and neither had two other seeds.

**A second cause.** In 540 virtual-time runs of 40 s, one still had 8 refusals (seed 21, with a quota of 720 and lasting avoidance). I had blamed the tokens that overflow during a stall.
A trace showed that the aggregator was only 9 tokens in debt, with an overdraft of 60. The overdraft counted requests, and while a bucket is in debt every request is counted, although the bucket's rate repays most of them.
So it lasted for 0.1 s, which a stall of a lender that has kept its share outlasts.

**Its fix.** For the first 0.4 s of an exhaustion, the overdraft also lasts while the debt is below the gateway's share of the burst. It is charged and repaid as before. That seed and 99 others now have no refusal.
Renewing the overdraft at each stall that a round trip shows did nothing, because no round trip had shown these stalls.

**Test.** `QuotaOverdraftTest.repeatedStallsOfOneGatewayRefuseNoCriticalRequestWithinTheQuota`, of which two cases failed before the first fix, and
`stallOfALenderThatHasKeptItsShareRefusesNoCriticalRequestWithinTheQuota`, which had 47 refusals before the second.
