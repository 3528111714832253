# One malformed request holds a rollout in `canary`

Found by a model-run black-box test of rollouts. `rollout status --wait` timed out, with no reason shown.

**Cause.** One error was too much to pass and too little to halt, without a time limit.

**Fix.** A rejection counts only if the proven version answers the same inputs. A doubtful error ratio is decided after 15 s, and any other wait is named. See [rollout records](../rollout-records.md).

**Test.** `RolloutOutcomeTest.oneErrorOfAQuietModelEndsTheCanaryPhaseToo`.
