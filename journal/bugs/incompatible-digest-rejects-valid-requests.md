# A new digest rejects valid requests before its rollout halts

Found by a model-run black-box test of rollouts. 10 to 26 requests got `BAD_REQUEST`.

**Cause.** A replica was routable before the leader had compared its signature, and a rejection was final.

**Fix.** A version gets its share only after the comparison is committed. What an unproven version rejects is repeated on the proven one. See [rollout records](../rollout-records.md).

**Cost.** A malformed request in a canary's share runs twice.

**Test.** `VersionRoutingTest.incompatibleDigestGetsNoRequestAndIsNotDescribed`, `CanaryTest`.
