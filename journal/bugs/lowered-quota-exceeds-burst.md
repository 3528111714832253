# A quota that is lowered during a partition is exceeded afterwards

**Found by:** The simulator, seed 6202357 at 538bdc4b. It was not reproduced with real processes.

**How it showed:** "P3: small is admitted beyond rate 0.505 and burst 10.0", by one request, 2.6 s after the change was
acknowledged.

**Cause:** `SurplusTokens` decreases at the quota's rate, which assumes that no peer fills the lost capacity faster. An
aggregator applied a change from rate 40 to 0.5 while it was cut off from its lenders. Its loans then expired, and their tokens
became a surplus. The lenders refilled the same capacity at the previous rate, so the pool held 11 tokens under a burst of 10.
A change discarded only the surplus that existed when it was applied.

**Fix:** After a change of quota, a skipped revision or a model's first policy, a gateway keeps no surplus until every gateway
has reported that revision, or it is fenced. No message changes.

**Cost:** Tokens of a share that is lost in that period are dropped, and return at the quota's rate. With idle lenders, 386
requests of a burst of 600 were admitted after the partition, instead of 605.

**A suspicion that was wrong:** Peers report the applied revision, not the stored one, so a majority that crashes before it stores the change seemed able to refill at the previous rate.
But a restarted gateway has no lease, and so no share, until the leader or a gateway that has not restarted confirms that it has nothing newer.
`QuotaContinuityTest.lendersThatRestartWithoutALoweredQuotaDoNotRefillAtThePreviousRate` shows that, and passed without any change.

**Test:** `QuotaContinuityTest.aggregatorKeepsNoSurplusWhileItsLendersRefillUnderThePreviousQuota`. Its first version sent
nothing to the lenders during the partition. It passed without the fix, and showed the cost above with it.
