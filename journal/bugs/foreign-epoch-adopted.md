# Controllers followed another cluster to its higher epoch

**Found by** a model-run black-box test of the controllers.

**Symptom.** `members add` of a controller that another cluster had retired got 409. All three members then stored that cluster's epoch, and no restart or restore brought their policy back.

**Cause.** The candidate stayed among the polled peers after the refusal, and `MemberSupervisor` followed any higher epoch. A stranger in `--peers` had the same effect.

**Fix.** `OriginFilter` fetches the origin of every other group in a poll, and hides those that `OriginRule` takes for another cluster. A refusal also drops the link.

Comparing cluster ids was rejected: a copy that was restored from a backup shares the id, and a restore after a mistaken `bootstrap` changes it. `ControllerState.log_id` is inherited by every epoch that continues a log. A restore without a log draws a new one, and counts as the same cluster only if its group shares a member's id and address. Reading the origin, rather than a field of the status, also covers peers of 0.3.0.

A copied data directory has the same log id. Each status therefore lists the processes that answered the last poll, and a controller that the running members do not reach under its id neither starts nor forces an epoch.

**Cost.** One transfer of the origin for each unknown group. A stranger in `--peers` blocks a restart of all members until it is removed. A restarted controller first waits for one poll by a running member.

**Test.** `MemberChangeTest.laterEpochOfAnotherClusterIsNeverFollowed`, `copyOfADataDirectoryCannotForceAnEpochOnTheOriginal`, `copyOfAStoppedControllerNeitherJoinsNorSuspendsTheOriginal`.
