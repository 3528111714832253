# One cut link lets a failing canary pass its trial

**Found by:** a model-run black-box test of rollouts and reserves.

**How it showed:** The only gateway with requests had no link to the canary's worker. The canary passed without a request, and replaced the proven version.

**Cause:** After 15 s, no attempt counted as no error.

**Fix:** The rollout waits while a gateway has requests but no link to the new version, unless other gateways supply enough outcomes.

**Test:** `RolloutOutcomeTest.canaryThatTheOnlyBusyGatewayCannotReachProvesNothing`.
