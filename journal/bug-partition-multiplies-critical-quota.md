# Gateways that are cut off from each other each admit a whole critical quota

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, five isolated gateways admit 1,240 requests in 2 s, at rate 100 and burst 50. The excess
runs only on exclusive slots.

**Cause:** A gateway cannot tell a partition from the death of its peers, whose clients it must then serve.

**No fix is possible** for a gateway that reaches no other node. It gets a whole quota of requests, and its messages are the
same whether its peers are dead, or are cut off and get as many. It must admit them in the first case (P2 and P6), so it
does in the second. The excess harms no other model. Gateways that reach the leader or each other could share one quota;
that was not built. The overdraft without a fault remains too, but is repaid (bug-critical-quota-exceeded.md).

**Test:** `QuotaOverdraftTest.isolatedGatewaysTogetherAdmitNoMoreThanACriticalQuota` is expected to fail.
