# A change of members was acknowledged before the new group had the policy

**Found by** a model-run black-box test of the controllers.

**Symptom.** `members replace` of the only controller exited with 0. When the old machine stopped at once, the new one had an empty disk.

**Cause.** The reply followed the old group's commit of its successor. The new members learned of it only by polling.

**Fix.** The controller that received the call waits until a member of the new epoch is ready. The leader cannot wait instead: the commit ends its term, and the follower that forwarded the call may close its link.

**Cost.** The command takes about a second longer. If the new group has no leader after 30 s, the reply is 503, and says that the change is committed.

**Test.** `MemberChangeTest.onlyControllerMayStopOnceItsReplacementIsAcknowledged`, `retiredFollowerAcknowledgesOnlyOnceTheNewGroupRuns`.
