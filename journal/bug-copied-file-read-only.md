# A program cannot write to its copy of an archive file

Found by a model-run black-box test: under root that worked in 0.3.0.

**Cause.** `cp` keeps the mode 0500, and programs lack `CAP_DAC_OVERRIDE`.

**Open.** A program can `chmod` its copy, as it always had to under other users than root. To give root the capability back, something else must keep [SQLite](bug-sqlite-read-counted-as-change.md) from opening the archive's files for writing.

| Option | Outcome |
|---|---|
| A read-only bind mount in the program's own namespace | Built and undone. It fixed `cp` and `cp -a`, but a model-run black-box test found that `chmod +x` in a start script then fails every load |
| Denying the writes with Landlock | Not built. It cannot protect a pool in `/tmp`, and denies hard links into `HOME` and files beside the socket |
| Another owner and mode 0755 | Not built. `cp -a` keeps the owner, so that even `chmod u+w` would no longer help |

**Test.** `ProgramLifecycleTest.programCanWriteToItsCopyOfAnArchiveFile`, expected to fail.
