# `rollout promote` skips the canary phase

Found by a model-run black-box test of the core. A failing digest that was held at 0% completed at once.

**Cause.** The soak counted from when the held replica became ready.

**Fix.** It counts from the start of the rollout's trial. A canary that has only failed must give a result first.

**Test.** `RolloutOutcomeTest.promotedCanaryThatHasOnlyFailedIsNotProven`.
