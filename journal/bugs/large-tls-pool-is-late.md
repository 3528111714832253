# With TLS and 4,000 workers, receipts are late and refusals slow

**Found by:** A benchmark of 0.3.0 on 250 hosts (release-0.3.0.md, 4,000 workers).

**How it showed:** During the surge and the worker faults: 99.64% of the receipts in time, 523 refused within their quota, and 3% of the quota refusals over 100 ms.

**Cause:** Not established. Sixteen workers shared two cores, the hosts withheld up to 44 cores, and each worker had 40 TLS links. Four pools of 400 on the same hosts kept every promise.

**Fix:** Open; the run needs separate machines, and was not repeated. Replicas that share processors were since found to be overloaded by their own hedges
(hedges-overload-shared-processors.md), but this run's models slept instead of computing, so that is unlikely to be its cause.

**Test:** None shows it. The real run needs about 900 cores, and virtual time charges nothing for TLS or messages; without a known cause, a simulated cost would only be raised until the test fails. Gateway stalls alone do not reproduce the refusals: 40 gateways that each stall for a fifth of the time,
for up to 50, 100, 190 or 300 ms, refuse none of 300,000 requests (`QuotaOverdraftTest.frequentStallsOfManyGatewaysRefuseNoCriticalRequestWithinTheQuota`).
