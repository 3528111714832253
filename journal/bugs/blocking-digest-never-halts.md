# Hedges hide a digest that blocks on every request

Found by a model-run black-box test of rollouts. Its rollout completed or stayed in `canary`.

**Cause.** An attempt that lost to its hedge was cancelled and counted as nothing.

**Fix.** An attempt on an unproven version runs on to its deadline, and its real outcome counts. Counting each lost hedge as an error was rejected on paper: a cold replica loses its first few. See [rollout records](../rollout-records.md).

**Cost.** Such an attempt holds its slot until it ends.

**Test.** `RolloutOutcomeTest.badDigestHaltsAndEveryRequestGetsATimelyResult`.
