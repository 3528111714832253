# A revision number was taken for the identity of a policy

**Found by** the project's own review, and shown by a model-run black-box test. The controllers returned with old disks and reused a revision for a key's revocation. A gateway with the lost policy of that number confirmed it, and served the key 20 times of 20. A test of backups found the same mistake between gateways: one of a restored copy relayed its higher revision to the original's.

**Fix.** `Policy.lineage` lists the last 128 segments of the history; each leader and each forced restore begins one with an id of its own. `PolicyLineage.includesVersion` decides wherever a gateway adopts a policy or counts a peer, and where the leader takes a hello or a report. A forced restore supersedes all lower revisions, so it still reaches its nodes. Gateways ignore processes that their policy does not list, and a worker ignores relayed policies while it has a leader.

A hash of each policy was rejected, because it cannot show that an earlier policy is a predecessor. Stopping the leader for every node with an unknown version was rejected too: a stray node of a copy would stop the original. So a majority of the registered gateways overrules a node that is not registered.

**Cost.** Up to 3 KB in each policy update. A gateway without a leader, all of whose known peers were replaced, cannot catch up.

**Limit.** A worker without a leader still takes the policy of a gateway whose controllers run on a copied directory. The leader then refuses that worker until it restarts.

**Tests.** `PolicyLineageTest`, `GatewayCoordinatorTest`, `PolicyExcerptTest`, `RollbackTest`.
