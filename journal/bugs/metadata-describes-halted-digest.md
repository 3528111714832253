# The metadata describes a halted digest

Found by a model-run black-box test of rollouts. 20 of 20 requests built from it got 400.

**Cause.** The gateway preferred the active digest's signature.

**Fix.** It describes a serving version, the proven one first. See [rollout records](../rollout-records.md).

**Test.** `VersionRoutingTest.incompatibleDigestGetsNoRequestAndIsNotDescribed`.
