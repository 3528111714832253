# A controller with an old disk and an old `--peers` led alone

**Found by** the project's own review, and shown by a model-run black-box test of the controllers.

**Symptom.** A group grew from one to three, and the power failed. The first controller returned as it was before the growth. A revoked digest gave 20 of 20 results, and an acknowledged change vanished when the others started.

**Cause.** Nothing on that machine shows the later group, and the gateways had forgotten it.

**Fix.** The gateways store their policy (`rollback-after-gateway-restart.md`). They refuse the older one and stop the leader, which joins the others when they call it.

**Cost.** The evidence is on the gateways' disks. If those are lost too, only a current `--peers` protects the group.

**Test.** `ControllerEpochTest.oldDiskOfAnEpochWithOneMemberDoesNotLeadAlone`.
