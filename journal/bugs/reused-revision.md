# A revision number was taken for the identity of a policy

**Found by** the project's own review, and shown by a model-run black-box test. The controllers returned with old disks and reused a revision for a key's revocation. A gateway with the lost policy of that number confirmed it, and served the key 20 times of 20. A test of backups found the same mistake between gateways: one of a restored copy relayed its higher revision to the original's.

**Fix.** `Policy.lineage` lists the last 128 segments of the history; each leader and each forced restore begins one with an id of its own. `PolicyLineage.includesVersion` decides wherever a gateway adopts a policy or counts a peer, and where the leader takes a hello or a report. A forced restore supersedes all lower revisions, so it still reaches its nodes. Gateways ignore processes that their policy does not list, and a worker ignores relayed policies while it has a leader.

A hash of each policy was rejected, because it cannot show that an earlier policy is a predecessor. Stopping the leader for every node with an unknown version was rejected too: a stray node of a copy would stop the original. So a majority of the registered gateways overrules a node that is not registered.

**Cost.** Up to 3 KB in each policy update. A gateway without a leader, all of whose known peers were replaced, cannot catch up.

**Workers.** A worker without a leader took the policy of a gateway whose controllers ran on a copied directory, and unloaded a model. A relayed excerpt
now has the whole lineage, which the worker checks. That alone did not fix the case of a model-run check of durability: the original was down, so the copy's history
did continue the worker's, like that of a controller that has moved. The cause was that the copy knew the workers' addresses. A leader now forgets the workers
that have not connected if it accepts its history without any gateway that has kept it, which every copy must do. So does a forced restore that no gateway has dialed.

Recognizing the copied directory by its inode was rejected. It misses a block-level copy, and a member that was restored from files would, as a later leader,
take every worker from the gateways for a moment.

That costs one relay. If the controllers restart and no gateway has its disk, a worker that reaches no controller gets neither requests nor the policy until it does.

**Tests.** `PolicyLineageTest`, `GatewayCoordinatorTest`, `PolicyExcerptTest`, `RollbackDetectorTest.historyThatNoGatewayHasKeptMayBeOfACopy`, `ForcedRestoreTest.logThatNoGatewayHasDialledLosesItsWorkers`, `RollbackTest`.
