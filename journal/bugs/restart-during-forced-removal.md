# A gateway that restarted during its forced removal served a revoked digest

**Found by** the simulator (`approval-lease.md`), and shown by a model-run black-box test: 58 results until 3.35 s after the acknowledgement.

**Cause.** The fence counted a declared gateway as stopped. It had restarted, and got a lease from peers that lacked the declaration.

**Fix.** Waiting one more lease was the first idea. It fails when the restarted gateways are a majority, because they then renew each other for good. A restarted gateway can only catch up through one that kept running, so those are asked. `SilenceTracker` knows from the leader's grants since which revision each peer has been silent. A gateway disputes a declaration unless that is earlier, and the fence relies only on undisputed ones.

**Cost.** A gateway that has itself restarted since the declaration disputes it too, and the operator must repeat the command. The gateways must really be stopped when they are declared: no protocol can tell a partitioned majority from a dead one.

**Second cause.** 2 of 200,000 seeds then removed the last gateway that could dispute, while restarted ones ran behind a partition. The simulator's operator was made to check that all gateways of earlier commands were still stopped, which hid the mistake: the fence combined declarations that were true at different times. Two of three gateways are enough, if each is stopped, declared and restarted in turn; each catches up from the other.

**Second fix.** `gateways remove` takes several ids, and a fence needs from every member either a confirmation or the same declaration (`GatewayMembers.areDeclaredTogether`). At that revision none of the declared processes ran, so none can catch up except through a member that would dispute it. A declaration made while a removed gateway may still serve counts only for that pending change, because that gateway will not be asked later; this was found by reasoning. The simulator's operator now checks only the gateways that it names.

Requiring a process that the leader has confirmed in every majority would have kept separate commands safe. It was rejected: a rolling restart without controllers would stop all serving.

**Cost of that.** One command for each dead gateway, as in 0.3.0, no longer unblocks changes. The second gets 409 with the command to run.

**Tests.** `GatewayMembershipTest.gatewaysThatRestartDuringTheirForcedRemovalAreWaitedFor`, `forcedRemovalOfTheLastWitnessWaitsForGatewaysThatHaveRestarted` and `gatewaysThatWereNeverStoppedTogetherAreWaitedFor`. The simulator restarts gateways right after their declaration, together or in turn.
