# `artifacts gc` deleted approved Python environments

**Found by** a model-run check of durability on 0.5.0. After 24 hours, `gc` deleted the environment of an approved model, which then never loaded again. `artifacts verify` still exited with 0.

**Cause.** The command read only `approved_digests`, and the leader's guard used `PolicySnapshot.findArtifact`, which ignored environments too. Six places each had a list of a model's digests.

**Fix.** `PolicySnapshot.listArtifacts` is the one list. The index, the guard, revocations, restores and the new `GET /v1/artifacts` use it, and the commands read that call.

**Cost.** The `artifacts` commands need an upgraded leader. On S3 the command deletes by itself, so one of release 0.5.0 still has the bug. The planner now counts a cached environment's bytes.

**Test.** `StoreSafetyTest.gcKeepsAnEnvironmentAndALimitedTokenSeesNoOtherModel`, `StoredObjectsTest.approvalsIncludeTheEnvironments`.
