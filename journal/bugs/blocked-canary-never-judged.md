# A canary whose slots were blocked was never judged

**Found by:** `RolloutOutcomeTest.clientsThatCancelBeforeTheDeadlineHideNoBlockedRequest`, after earlier first loads had shifted its timeline.

**How it showed:** A version blocked half of its requests. After one result and two blocked requests, which held both slots, the rollout stayed in `canary` for good.
With three results it completed. Of 20 seeds, 2 did not halt before the shift, and 6 after it.

**Cause:** Fewer than three failures counted as inconclusive, however many later attempts had got no slot. Only a version without any result was judged by those.

**Fix:** `Evaluation.decideVerdict` takes the failures as conclusive once 20 attempts have had no answer, apart from those that other models displaced. All 20 seeds halt.
