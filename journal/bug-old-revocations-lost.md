# After the loss of every log, an old revocation needs no `--reapprove`

**Status: open.** Found by a model while fixing `bug-restore-forgets-revocations.md`.

**Symptom.** After a forced restore from the gateways, a pool file approves a revoked digest without `--reapprove`. The revocation is in no restored backup, and is older than the last 256 or was made by 0.3.0.

**Cause.** No survivor has the record. Every policy update repeats the gateways' list, and all 50,000 revocations would make it 800 KB. Sending the list as a difference was not built. A forced restore with a recent backup brings the older ones back.

**Test.** `ForcedRestoreTest.oldRevocationSurvivesARestoreWithoutAFile`, expected to fail.
