# A program cannot write to its copy of an archive file

Found by a model-run black-box test: under root that worked in 0.3.0.

**Cause.** `cp` keeps the mode 0500, and programs lack `CAP_DAC_OVERRIDE`.

**Open.** No fix was tried. A read-only mount would need `CAP_SYS_ADMIN`. A program can `chmod` its copy.

**Test.** `ProgramLifecycleTest.programCanWriteToItsCopyOfAnArchiveFile`, expected to fail.
