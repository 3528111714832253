# A program could not write to its copy of an archive file

Found by a model-run black-box test: under root that worked in 0.3.0.

**Cause.** `cp` keeps the mode 0500, and programs lost `CAP_DAC_OVERRIDE` in [another fix](bug-sqlite-read-counted-as-change.md).

**Fix.** `ReadOnlyMount` protects the archive in a mount namespace of the program, which then keeps the capability.

| Rejected | Why |
|---|---|
| Denying the writes with Landlock | It would also deny new files in `/tmp` if the pool lies there |
| Another owner and mode 0755 | `cp -a` keeps the owner, and a lease on another's file needs `CAP_LEASE` |

**Still open.** Under root without `CAP_SYS_ADMIN`, as in a default container, a program must `chmod` its copy, as it always had to under other users.

**Cost.** Where the machine's mounts are not shared, a file system that is unmounted stays in use until the programs that saw it end. A hard link from the archive into `HOME` fails.

**Test.** `ProgramLifecycleTest.programOfRootCanWriteToItsCopyOfAnArchiveFile`.
