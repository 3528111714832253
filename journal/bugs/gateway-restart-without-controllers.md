# Without controllers, no gateway served again after a majority had restarted

**Found by** the project's own review, and shown by a model-run black-box test: after one of two gateways was down for 5 s, both answered `POLICY_STALE` for good.

**Cause.** A restarted gateway could not know whether it alone had confirmed a revocation.

**Fix.** It resumes from its stored policy (`ApprovalLease.tryResume`), once enough voters have answered with their own state, and one of them is caught up. Enough means that they include two members of every blocking set: all of up to four gateways, four of five, five of seven. A copied or restored file is not resumable, because the disk records the file's inode and creation time.

**Cost.** A block-level snapshot of a disk cannot be recognized. That does harm only if two gateways have one (or one of a pool of two), the others that answer have missed a revocation, and no controller is reachable. At first every voter had to answer, which tolerated more snapshots in pools of five or more, but no absent gateway.

**Still open.** If all gateways restart, the only one included, they wait for a controller. So does a removed gateway, because no fence waits for it.

**No fix is possible.** In one execution the controllers stop, and all gateways restart with their disks. In another, the gateways and their workers are cut off; the gateways stop, an operator forces their removal, a revocation is acknowledged, and they restart. Their disks and all their messages, the workers' included, are the same in both. Serving in the first means serving the revoked key for good in the second (`gatewaysThatWereAllRemovedByForceDoNotResume`). The second could only be excluded by making every forced removal wait until the dead machines' disks are erased. Safety was chosen.

**One of three down, and a second restarted** after more than 4 s, also ends serving until the third or a controller returns; a model-run black-box test of the controllers showed it. The two that run see the same as in this execution: the survivor was cut off, the other two confirmed a revocation, and the restarted one returned from a block-level snapshot. Resuming with a majority would thus let a single old disk revive a revoked key, so here too safety was chosen.

**Tests.** `GatewayReplacementTest.restartedGatewaysResumeWithoutControllersIfMoreThanAMajorityAnswers`, `GatewayMembershipTest.allButOneGatewayResumeFromTheirDisksWithoutControllers`; `gatewaysServeAfterAllHaveRestartedWithoutControllers` and `majorityServesAfterOneOfItHasRestartedWithoutControllers` are expected to fail.
