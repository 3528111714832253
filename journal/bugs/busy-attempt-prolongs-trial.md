# One refused attempt could keep a version on trial

**Found by:** `IdleRolloutTest`, after an unrelated change had shifted its random numbers.

**How it showed:** A model had only malformed requests, which its new and its stable version both rejected. The trial passed in most runs, but in 7 of 40 seeds
it never did, and the earlier version went on serving after valid requests had returned.

**Cause:** A version without a result passes only if none of its attempts is unanswered. An attempt that a busy replica refused counted as unanswered for ever.

**Fix:** `Evaluation.decideVerdict` disregards the attempts that got no slot, once the version has rejected several inputs that the stable one rejects too. None of the 40 seeds stays on trial.

**Test:** `IdleRolloutTest.malformedRequestsAfterTwoChangesReviveNoRetiredDigest`.
