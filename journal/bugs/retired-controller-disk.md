# A retired controller's disk misstated the group

**Found by** a model-run black-box test of the controllers, and a model reading the code.

**Symptom.** In 2 of 9 removals, a follower never stored the epoch that removed it. A retired controller that had stored it let a single successor with an empty disk start again from that origin, without the later changes.

**Cause.** An epoch that had already run was stored only at the start of the Raft server, which a retired controller never reaches. And nothing recorded that the epoch had run.

**Fix.** A retired controller stores every later epoch with a file `started`, and reports it. The successor then says that it has lost its log.

**Cost.** None.

**Test.** `MemberChangeTest.controllerThatMissedItsRemovalStoresIt`, `retiredControllerNeverStartsItsSuccessorASecondTime`.
