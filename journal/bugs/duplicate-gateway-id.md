# A lease could outlast a revocation with a duplicate gateway id or a suspended machine

**Found by** the project's own review.

**Cause.** A second process under a registered id voted for leases and counted toward fences, so one gateway could be in two disjoint quorums. And leases ran on `CLOCK_MONOTONIC`, which stands still during a suspension.

**Fix for ids.** A process stands for a member only with proof that the registered one has exited (`GatewayMembers.matchesProcess`): it holds the lock of the same data directory, or the same port in the same network namespace of the same running kernel (`SocketIds`). The first fix accepted an equal address, which two machines can advertise. The directory alone would have needed an operator after each lost disk of a single gateway. Any other process is a new gateway, and its predecessor is fenced like every silent one.

**Fix for clocks.** Leases run on `CLOCK_BOOTTIME` (`BootTimeScheduler`). A hypervisor can stop that too, and leaves no trace in the guest. But every result carries the worker's clock, so `WorkerClock` ends the lease if that clock has passed its expiry, before the result is written. That needs a sample of the worker's clock from before the lease began, which the first version lacked in three cases:

| The worker | Now |
|---|---|
| Its process was first met after the pause | Its replicas are routable only under a lease that was requested after its first message (`WorkerClocks`). The gateway requests one at once |
| Its own clock had stopped earlier. That looked like a delayed message, and hid a pause for 50 times its length | A reply's round trip bounds its delay, so the next reply corrects the sample |
| It was silent between two pauses. The end of the first lease had discarded its sample | The sample stays. All workers are probed after an early end, so that they show the same pause together |

**Cost.** If more than half of the gateways crash and return with neither their disks nor their kernels, they serve, but changes need a forced removal; and such a gateway cannot join without a controller. It takes over the quota share of its id at once, so two running processes with one id both use that share. Each message of a worker costs a reading of the clock. A new worker process serves a gateway one round trip to the leader later, or without a leader up to 0.3 s later; a worker of 0.3.0 does so on every new link.

**No fix is possible** for what remains.

- A block-level clone of a gateway's disk starts on another machine, while the original is cut off. The leader receives the same messages as after a power failure of the original, when changes must resume without an operator. Treating another boot id as a new gateway would be safe, but see below for its cost.
- The gateway's clocks stop, and its reply involves no clock that has kept running: the worker's has also stopped since their last round trip, or the reply needs no worker, as with metadata, 401 and 404. Its inputs equal those of a partition without a pause, in which it must use the rest of its lease. Only a quorum round for every request would differ. The excess is at most 4 s, and only while it reaches neither the leader nor a peer.

**Tried: another boot id is a new gateway.** With an equal directory no longer enough, the test of the clone passed, and `processThatMovedWithItsDiskCounts` and
`GatewayMembershipTest.successorOnAnotherMachineServes` failed. The socket id changes with every reboot and every new container. So each power cut of most gateways, and each
restart of a single gateway's pod, would block revocations and withhold the quota shares until a forced removal. That trades a fault which needs an operator's clone for one
which every ordinary reboot causes, so it was reverted.

**Tests.** `DuplicateGatewayIdTest` and `StoppedClockTest` (one test of each is expected to fail), `GatewayCoordinatorTest`, `GatewayMembershipTest.successorOnAnotherMachineServes`, `BootTimeSchedulerTest`.
