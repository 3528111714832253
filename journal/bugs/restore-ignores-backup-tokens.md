# `--keep-models FILE` restored no tokens or history after a restore without a file

**Found by** a model-run black-box test of the operator's commands.

**Symptom.** Both commands exited with 0 and no warning. The backup's token got 401.

**Cause.** The restore chose one source by its revision, and the recovered state was newer, although it began empty.

**Fix.** The first restore keeps the ids of the valid tokens that it lacks, and reports their number. `BackupMerge` brings back exactly those, and the history. Every other token of the file is named in a warning. Taking all of them would revive revoked ones.

**Cost.** None.

**Test.** `ForcedRestoreTest.backupBringsBackValidTokensHistoryAndRevocationsAfterARestoreWithoutAFile`.
