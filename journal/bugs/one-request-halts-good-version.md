# One request can halt a good version of an idle model

**Found by:** a model-run black-box test of the rollout fixes.

**How it showed:** A rollout halted with "none of 1 requests got a timely result" after one input that the proven version
fails too, and after one request with a timeout of 290 ms where both versions take 300 ms.

**Cause:** After 15 s without a result, `Evaluation.decideVerdict` halted on any error, whatever the proven version did. A request that is
repeated on its only replica also counted as two errors, which halted a version that had results.

**Fix:** A version without a result halts on the same evidence against the proven version's error ratio as any other, which takes at least three attempts.
Fewer than three errors never halt. Until then the version stays a canary, and the rollout says that it waits for a result.
A failure that the proven version repeats on the same request does not count at all, so neither does a burst of them.

**Cost:** The rollout of a quiet model whose only request failed or was cancelled waits for its next requests.

**Test:** `RolloutOutcomeTest.oneFailedRequestLeavesTheVerdictToTheNextOnes` and `inputsThatTheProvenVersionFailsTooHaltNothing`; `burstOfInputsThatBothVersionsFailHaltsNothing`.
