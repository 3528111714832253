# Gateways that are cut off from each other each admit a whole critical quota

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, five isolated gateways admit 1,240 requests in 2 s, at rate 100 and burst 50. The excess
runs only on exclusive slots.

**Cause:** A gateway cannot tell a partition from the death of its peers, whose clients it must then serve.

**Fix:** Open, and not tried: a limit of one share would refuse critical requests within their quota after every failure of a
gateway. The overdraft without a fault remains too, but is repaid (bug-critical-quota-exceeded.md).

**Test:** `QuotaOverdraftTest.isolatedGatewaysTogetherAdmitNoMoreThanACriticalQuota` is expected to fail.
