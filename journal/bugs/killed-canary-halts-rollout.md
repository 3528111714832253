# One killed canary with three running requests halted a good rollout

**Found by:** a model-run black-box test of 0.4.0.

**How it showed:** A canary's process was killed once, and the rollout halted permanently.

**Cause:** Each request that the process was running counted as an independent error, and three errors without a result are enough for a halt.

**Fix:** Gateways report which failures came from a crash, and a crash counts once. A first version still halted 15 s later: the repetitions of those
requests had found no replica, and counted as requests without a result. Three crashes halt a rollout as before. A gateway of 0.4.0 does not mark crashes.

**Test:** `RolloutOutcomeTest.killedCanaryCountsOnceHoweverManyRequestsItWasRunning`.
