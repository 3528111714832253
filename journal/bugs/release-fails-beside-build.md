# `bin/release` failed beside another build

**Found by** a model-run black-box test of the operator's tools.

**Symptom.** `tar: ...: file changed as we read it`, and exit status 1. It repeats when the jars are hard-linked during the run, and not otherwise.

**Cause.** `bin/build` hard-links the jars of the local Maven repository, so all installations on a machine share their inodes. A new or removed link changes the ctime, which tar takes for a change of the file.

**Fix.** `bin/release` archives a private copy. Ignoring tar's status would also hide real changes.

**Cost.** 120 MB of temporary files.

**Test.** `ReleaseTest`.
