# Two `up` commands in one directory broke each other

**Found by** a model-run review of the commands.

**Symptom.** A second `up` while the first was still starting made the first fail.

**Cause.** Each kills the nodes in `cluster.json` and overwrites it. Nodes of the overwritten version are unknown to `down`.

**Fix.** `up` locks `up.lock`, and a second one is refused.

**Test.** `UpCommandTest.secondUpIsRefusedWhileTheFirstRuns`.
