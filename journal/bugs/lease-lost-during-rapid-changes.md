# A gateway without a leader could lose its lease during rapid changes

**Found by** a model-run reading of the code; not seen on real processes.

**Cause.** A peer's confirmation was dropped if its revision was ahead. With a change between any two heartbeats, all were.

**Fix.** `ApprovalLease` counts each peer's last message again when a policy is applied. That equals a late delivery, so it is as safe.

**Test.** `GatewayCoordinatorTest.confirmationCountsOnceItsRevisionIsApplied`.
