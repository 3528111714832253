# A canary without a slot counts as proven

Found by a model-run black-box test of the core. A failing digest completed under 40 requests/s.

**Cause.** Beside a predecessor that held every slot, the canary refused all attempts, and passed after 15 s without errors.

**Fix.** On a worker without shared slots, another version of the same model may use an idle exclusive slot; the owner preempts it. A busy model also does not complete at once without a request. Blocking was rejected: a pool with only exclusive slots could never roll out.

**Test.** `RolloutOutcomeTest.canaryIsJudgedWhereEverySlotIsExclusive`.
