# Requests that name a canary block the model's queue beside an idle reserve

Found by a model-run black-box test of requests. 283 to 289 of 750 other requests were late or refused.

**Cause.** All digests shared one queue and one overload state.

**Fix.** `CallQueue` keeps both for the serving versions, and for each other named digest. See [rollout records](../rollout-records.md).

**Test.** `VersionRoutingTest.requestsThatQueueForACanaryDelayNoOthers`.
