# A controller waits for an absent one after a clean stop

**Status: fixed for one restart at a time.** Found by a model-run black-box test of the control plane.

**Symptom.** With one of three controllers unusable, a second restarted after SIGTERM and never rejoined: if a replacement controller was already running, or if the unusable one had a hanging disk.

**Cause.** `StopReports` took the replacement's polls for those of a member that may count on this one to wait. A member with a hanging disk counted as running, so the restarted one waited for a barrier that no leader could commit; and it could be chosen as the witness.

**Fix.** Only members' calls count, a witness needs a usable disk, and a member tries its stop report whenever there is no leader for a barrier.

**Not fixed.** With one of five down, two that restart at the same time poll each other, and may have been each other's witness. They wait as after a crash (`restart-waits-for-absent-member.md`).

**Tests.** `StopReportsTest.callOfAControllerThatIsNoMemberIsIgnored`; in `DiskFailureTest`, `memberThatStoppedCleanlyRestartsBesideAReplacementController` and `memberThatStoppedCleanlyRestartsBesideAStalledOne`.
