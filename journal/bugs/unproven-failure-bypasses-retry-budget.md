# After an unproven version's failure, a request ignored the retry budget

**Found by:** A review of the fix in one-request-halts-good-version.md.

**How it showed:** In virtual time, 20 requests that had failed on a canary were hedged 80 times on paused workers, with a budget of 42.

**Cause:** The repetition that decides whether a failure counts against the version is exempt. The exemption lasted until the request ended.

**Fix:** It covers one repetition. That one stays exempt: without it, either faulty inputs would count against a good version, or a bad version's failures would not count.

**Test:** `CanaryTest.onlyTheFirstRepetitionAfterACanarysFailureIsExemptFromTheRetryBudget`.
