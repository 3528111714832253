# A gateway refuses requests far below the quota after a pause

Found by a model-run fault test of batching. Open. After pauses of 2 s, a gateway answered 31 and 25 of 40 requests with "over its quota of 2000 requests/s", at 2 to 5 requests/s.

**Cause.** The gateway loses its share after 1.5 s of silence. `ModelQuota.exceedsBacklogLimit` then compares the backlog with half of a share of 0, so only the demand before the pause is admitted. Unlike with the [other refusals after a fault](quota-refusals-after-gateway-fault.md), a higher quota does not help.

**Not fixed.** A limit of half the share from before the pause still admitted none of the test's ten requests. The likely reason is that the gateway has no session with a peer yet, 10 ms after it resumes, and so takes the quota for exhausted.
It also failed `QuotaLoanTest.backlogOfAPausedGatewayDoesNotMakeTheOthersDependOnIt`: a gateway without a share must borrow every token, which starts an aggregator that the others then depend on for 10 s.

**Test.** `GatewayOutageTest.resumedGatewayAdmitsABacklogFarBelowTheQuota`, expected to fail.
