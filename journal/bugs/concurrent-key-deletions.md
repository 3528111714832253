# Concurrent deletions of one key all got 200

**Found by:** a model-run black-box test of the controllers.

**How it showed:** Several of four concurrent calls got 200 in 18 to 20 of 20 rounds.

**Cause:** The route looked the key up before its change was serialized.

**Fix:** It looks it up inside the change.

**Test:** `AcknowledgementTest.onlyOneOfConcurrentDeletionsOfAKeySucceeds`.
