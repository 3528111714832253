# Distant gateways refuse more than one central bucket

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, bursts of 200 at a round trip of 30 ms lose 2.6 points.

**Cause:** Tokens are in another bucket or in escrow, and a request waits at most 60 ms for them.

**Fix:** Open. Nothing was tried beyond quota-simplification.md and quota-partial-loans.md.

**Test:** `QuotaAccuracyTest.distantGatewaysRefuseBurstsAsOneCentralBucketWould` is expected to fail.
