# A scan of a large unpacked archive stalls its replica

Found by a model-run black-box test: after `du` over 44,000 files, 9 critical requests got `DEADLINE`.

**Cause.** The inotify queue overflows, so every file is verified before the next result.

**Open.** No fix was tried.

**Test.** None.
