# An unrelated revision turns a denial into `POLICY_STALE`

**Found by:** a model-run black-box test of recorded requests.

**Symptom:** During rapid quota changes, a healthy gateway answered 16 of 10,063 requests with
an unknown key with 503 `POLICY_STALE` (32 in release 0.3.0, and 0 without the changes). Valid
requests were unaffected.

**Cause:** `FrontendCall.denyCall` confirms the denial with `FrontendState.checkLease`, which
requires an unchanged revision.

**Fix:** the routing loop checks the key and the size limit again under the policy for which it holds the lease. Only a
denial that this policy would not repeat becomes `POLICY_STALE`.

**Test:** `ClientKeysTest.unrelatedRevisionDoesNotMakeADenialStale`.
