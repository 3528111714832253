# A forced restore after a rollback could discard the nodes that proved it

**Status: fixed.** Found by a model-run black-box test of rollback detection.

**Symptom.** The only controller and one gateway returned from a file backup. Two later gateways held a key's revocation, so the leader stopped and advised `snapshot restore --force`. In 3 of 8 runs, that succeeded without a warning, and every gateway then served the revoked key. It happened in every run if only a worker held the revocation. It also happened after a registered gateway had returned with its disk from a restored copy of the cluster.

| Cause | Fix |
|---|---|
| The poll ended once every gateway of any one policy had answered. The old policy lists only the old gateway | It always lasts 7 s |
| Workers were not polled | Every hello's version counts. A worker has no keys to supply, so the restore refuses and names it |
| A forced restore supersedes every lower revision, and that was taken to mean that it has their changes. So the copy's policy seemed to continue the original's | A restore records in the lineage from which revision it continues. The log's and the backup's fenced revision, and every node's version, must be true ancestors of the result (`PolicyLineage.hasAncestor`) |
| For the same reason, the other gateways took the copy's policy from their peer, and overwrote the revocation on their disks | A gateway ignores a peer whose changes a restore in its own history has dropped. To the leases, that is only a lost message |

A gateway's policy can get a higher revision during the restore, which would hide a worker's version of that number. The comparison uses the policy as it was polled.

The refusal names the branch that would continue and the holders of the other. It precedes the refusal for a missing majority, which advises the same option. Merging the branches' keys was rejected: a key that only one has was either created there or revoked in the other, and the policies do not say which.

**Results**, one run each on real processes. At 8a5319f all three restores succeeded, and the revoked key got 200. Now all three are refused. With `--accept-lost-revocations`, the first continues from the newer gateways (401), and the second warns that it drops the worker's changes (200). The third succeeds without that option once the one gateway has an empty disk (401).

**Cost.** Every forced restore takes at least 7 s, so a partition of most gateways in that time now makes it answer 503. It needs `--accept-lost-revocations` also if the change that only a worker holds was never acknowledged or revoked nothing. A gateway whose changes a restore has dropped gets the new policy only from the leader.

**A node that missed the poll.** A model-run check of durability paused the later gateway during the restore. The restore succeeded, and superseded
that gateway's revision when it resumed. No poll can wait for a node that no policy lists. But a restore that continues the log of a running majority has every
commit, unless that log was old. So its lineage segment is now `provisional`, and supersedes nothing: a node with a revision outside it stops the leader and
the gateways for as long as it calls. `--accept-lost-revocations` supersedes as before.

Making every restore provisional was rejected. After a restore from running gateways, one that was cut off with the old leader normally holds commits that
were never acknowledged, and its return would stop the pool.

**Limit.** The old policy is served until the late node connects, and for good if it never does. A node from a copy of the cluster with a lower epoch than such a
restore stops the pool too, until its directory is emptied. A controller of 0.5.0 ignores the flag.

**Tests.** `RollbackDetectorTest.gatewayThatMissedAForcedRestoreRevealsTheChangeThatItDropped`, `RollbackTest.workerThatMissedAForcedRestoreStopsTheLeader`; `PolicyCollectorTest`; `ForcedRestoreTest.changeThatOnlyAWorkerHoldsIsNotDroppedSilently`, `revisionThatTheRestoreAssignsHidesNoChangeOfAWorker` and `restoredCopyReplacesNoLaterRevocationOfTheLog`; `GatewayCoordinatorTest.gatewayWithARestoredPolicyIgnoresAPeerWhoseChangeThatLacks`.
