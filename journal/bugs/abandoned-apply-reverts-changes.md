# An interrupted `apply` committed late, and reverted acknowledged changes

**Found by** a model-run black-box test of the operator's tools; 0.3.0 has it too. While the store hung, an operator interrupted an `apply` and made other changes. Up to 30 s later the first call committed, restored a quota and revoked a new digest.

**Cause.** The leader went on with a call whose lookup in the store had been overtaken. That lookup also had no timeout below the command's.

**Fix.** `PoolRoutes` refuses a pool with 503 once that of a request which arrived over 1 s later was accepted. A lookup fails after 100 s. Making later calls wait instead would let a hanging store delay a revocation.

**Cost.** A slow `apply` whose caller still waits gets that 503 too, where it used to overwrite the later change.

**Limit.** The order was that of arrival at the leader; see [the later fix](delayed-change-reverts-later-one.md).

**Test.** `ApprovalRaceTest.callThatWaitsForTheStoreRevertsNoLaterOne`. The timeout has none.
