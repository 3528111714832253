# A failed `snapshot save` destroyed the previous backup

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** On a volume that reports a lack of space at writeback, the backup was all zeros afterwards. A save to a
symbolic link or a pipe replaced it with a file, and exited with 0.

**Cause:** `SecretFiles.writeSecret` renamed its temporary file before any sync, and onto the link itself.

**Fix:** It follows links, refuses other special files, syncs, renames, and syncs the directory. That covers tokens and TLS
keys too.

**Test:** `SecretFilesTest`, which reads the order of the syncs from Flight Recorder events.
