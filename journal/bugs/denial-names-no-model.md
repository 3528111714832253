# A gRPC `POLICY_STALE` named no model

Found by a model-run black-box test: 10 such messages during restarts of gateways.

**Cause.** The key was checked at the length prefix, before the name.

**Fix.** It is checked after the first bytes of the message. The name is still absent if they do not hold it, or if the length exceeds the global limit.

**Test.** `ClientKeysTest.grpcDenialWithoutALeaseNamesTheModel`.
