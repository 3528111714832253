# A controller started from a copy inside its data directory

**Found by** a model that looked for other places with the mistake of `stray-files-in-store.md`.

**Symptom.** After `cp -r epoch-N-ID epoch-N-ID.bak`, a change and a restart, a single controller had lost that acknowledged change.

**Cause.** It opened the last name that began with `epoch-`, and the copy sorts after the original.

**Fix.** Only the exact form of the name counts.

**Test.** `DiskFailureTest.copyOfAnEpochDirectoryIsIgnored`.
