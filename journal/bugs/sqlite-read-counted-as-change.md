# Under root, reading a bundled SQLite file killed the replica

Found by a model-run black-box test of models: 10 of 10 requests had no result.

**Cause.** SQLite opens a database for writing if it may. Root may, and `IN_CLOSE_WRITE` counted as a change.

**Fix.** A close is no change. Where leases protect the files, programs also lose `CAP_DAC_OVERRIDE`, so SQLite opens the file for reading. Dropping it everywhere caused [another bug](copied-file-read-only.md).

**Test.** `ArchiveIntegrityTest.programThatTriesToOpenAFileForWritingKeepsServing`.
