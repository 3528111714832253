# A revocation gave an older version the revoked version's batching

**Found by:** a model-run retest of the version fixes on real processes.

**How it showed:** After the revocation of an environment that versions 2 and 3 shared, version 1 was batched, and 62 of 120 results were wrong.

**Cause:** The command considered one proven version, which it was also revoking. It then activated the last approved digest with the entry's settings, even if that digest had never served.

**Fix:** The last proven version that remains approved takes over with its own settings. Only without one does the last approved digest take over, unbatched unless it is a held canary with batching.

**Test:** `RolloutStateTest`.
