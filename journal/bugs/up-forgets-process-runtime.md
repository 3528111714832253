# A second `up` forgot `MODELPOOL_ALLOW_PROCESS_RUNTIME`

**Found by** a model-run review. After a restart from another shell, the workers refused the cluster's programs.

**Cause.** The workers only inherited the variable, and `up` saves only its own options.

**Fix.** `--allow-process-runtime` is an option of `up`, and the variable sets it. Other variables of nodes are still inherited anew by each `up`.

**Test.** `UpCommandTest.restartKeepsThePermissionToRunPrograms`.
