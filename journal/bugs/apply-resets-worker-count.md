# Applying the manifests again removed workers

**Found by** a model-run audit of the deployment files.

**Symptom.** With a real StatefulSet controller, 100 worker pods became 10 within 6 s of `kubectl apply`, which every upgrade runs.

**Cause.** The manifest had `replicas: 10`. A disruption budget covers only evictions.

**Fix.** The manifest has no count, and the steps scale the StatefulSet once. `kubectl apply` deletes a field that it applied last time,
which would leave one worker, so the upgrade first removes its record of that. The upgrade was not run against an API server.

**Test.** `DeploymentFilesTest.manifestsLeaveTheNumberOfWorkersAlone`.
