# A program could not write to its copy of an archive file

Found by a model-run black-box test: under root that worked in 0.3.0.

**Cause.** `cp` keeps the mode 0500, and programs had lost `CAP_DAC_OVERRIDE`, because [SQLite](sqlite-read-counted-as-change.md) otherwise opens the archive's files for writing, which breaks their leases.

**Fix.** A program of root keeps the capability, and its files are checked by their timestamps instead of leases, so an open for writing is no change.

**Still open.** On tmpfs a mapped write need not set a timestamp, so leases and the `chmod` remain there, as under other users.

**Cost.** One `stat` per file in use and result: with 100 open files, a median of 3.8 instead of 3.6 ms (one run each). As in 0.3.0, a program of root that writes into its archive's directory is replaced, where others get `EACCES`.

| Option | Outcome |
|---|---|
| A read-only bind mount in the program's own namespace | Built and undone. It fixed `cp` and `cp -a`, but a model-run black-box test found that `chmod +x` in a start script then fails every load |
| Denying the writes with Landlock | Not built. It cannot protect a pool in `/tmp`, and denies hard links into `HOME` and files beside the socket |
| Another owner and mode 0755 | Not built. `cp -a` keeps the owner, so that even `chmod u+w` would no longer help |
| A user namespace in which the files' group is unmapped | Not built. Containers forbid it, and the program would lose its other capabilities |
| Giving up a file's lease when it is opened for writing, and reading it before each result | Not built. SQLite would then open its database for writing, and each result would wait for a checksum of all of it |
| The immutable attribute | Not built. `chmod +x` would fail as with the bind mount, and `rm -r` could not delete a crashed worker's directory |

**Test.** `ProgramLifecycleTest.programOfRootCanWriteToItsCopyOfAnArchiveFile`; `ArchiveIntegrityTest.programOfRootCanWriteToItsCopyOnTmpfs` is expected to fail.
