# A gateway that restarted during its forced removal served a revoked digest

**Found by** the simulator (`approval-lease.md`), and shown by a model-run black-box test: 58 results until 3.35 s after the acknowledgement.

**Cause.** The fence counted a declared gateway as stopped. It had restarted, and got a lease from peers that lacked the declaration.

**Fix.** Waiting one more lease was the first idea. It fails when the restarted gateways are a majority, because they then renew each other for good. A restarted gateway can only catch up through one that kept running, so those are asked. `SilenceTracker` knows from the leader's grants since which revision each peer has been silent. A gateway disputes a declaration unless that is earlier, and the fence relies only on undisputed ones.

**Cost.** A gateway that has itself restarted since the declaration disputes it too, and the operator must repeat the command. The gateways must really be stopped when they are declared: no protocol can tell a partitioned majority from a dead one.

**Still open.** If the last gateway that could dispute is itself removed by force while the restarted ones run behind a partition, they are not waited for. 2 of 200,000 seeds did that, in a cleanup step that skipped the operator's check; that step has the check since. `forcedRemovalOfTheLastWitnessWaitsForGatewaysThatHaveRestarted` is expected to fail.

**Tests.** `GatewayMembershipTest.gatewaysThatRestartDuringTheirForcedRemovalAreWaitedFor`. The simulator restarts gateways right after their declaration.
