# `helm rollback` deleted every worker

**Found by** a model-run check of the operator's tools on 0.5.0. After the documented move to `zones`, a rollback left 0 of 6 workers.

**Cause.** The chart kept Deployments through `lookup`, which a rollback does not evaluate.

**Fix.** They have the annotation `helm.sh/resource-policy: keep`. An upgrade removes it from an empty Deployment that has left the values, and the next one deletes that.

**Cost.** `helm uninstall` leaves the workers running, so it needs a second command.

**Test.** `DeploymentFilesTest.chartLeavesTheNumberOfWorkersAlone`, and `check_rollback_of_new_group` in `check_chart.py`.
