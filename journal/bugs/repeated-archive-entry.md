# An environment with one path twice was refused

**Found by:** a model-run test of 0.5.0 with real libraries and Triton repositories.

**How it showed:** The load failed because an entry "collides with another", although `tar` unpacks the file.

**Cause:** Only a hard link to its own name counted as a repetition.

**Fix:** An identical file or link is skipped. Different contents are still refused.

**Tests:** `PackingTest.repeatedEntryOfAnArchiveMustBeIdentical`.
