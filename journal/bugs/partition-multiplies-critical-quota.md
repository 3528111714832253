# Gateways that are cut off from each other each admit a whole critical quota

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, five isolated gateways admit 1,240 requests in 2 s, at rate 100 and burst 50. The excess
runs only on exclusive slots.

**Cause:** A gateway cannot tell a partition from the death of its peers, whose clients it must then serve.

**No fix is possible** for a gateway that reaches no other node. It gets a whole quota of requests, and its messages are the
same whether its peers are dead, or are cut off and get as many. It must admit them in the first case (P2 and P6), so it
does in the second. The excess harms no other model. Gateways that reach only the leader could exchange their counts through it; that was not built,
because no controller takes part in quotas, and the case above would remain.

**Fix for gateways that reach each other:** One unreachable share let each of the other four admit the whole quota, for as long as no leader reassigned it:
24,195 requests in 60 s at rate 100. In that state, gateways now tell each other their critical admissions every 100 ms (`GroupCeiling`), and admit 6,250. The bucket
has one more second of the rate, so that late reports refuse nothing within the quota, and the backlog of a pause is not reported. A gateway of 0.3.0 neither sends nor
reads the reports. **Cost:** after an overload in that state, requests beyond the reachable shares are refused until the excess is repaid.

**The overdraft without a fault** is bounded and repaid (critical-quota-exceeded.md), and cannot be removed. A gateway with an empty bucket cannot tell an exhausted
quota from tokens that lie unspent at a peer that has just stalled. It could ask, but a stalled peer does not answer within a critical deadline.

**Test:** `QuotaOverdraftTest.isolatedGatewaysTogetherAdmitNoMoreThanACriticalQuota` is expected to fail. `gatewaysThatReachEachOtherShareOneCriticalQuota` shows the fix.
