# A cached file that changed during a load was reported as `load_failed`

Found by a model-run black-box test of cached files.

**Cause.** The lease was checked only after a successful load.

**Fix.** It is checked after a failed one too.

**Test.** `ModelProcessTest.failedLoadOfAChangedImageDoesNotBlameTheArtifact`.
