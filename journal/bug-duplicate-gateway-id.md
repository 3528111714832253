# A lease could outlast a revocation with a duplicate gateway id or a suspended machine

**Found by** the project's own review.

**Cause.** A second process under a registered id voted for leases and counted toward fences, so one gateway could be in two disjoint quorums. And leases ran on `CLOCK_MONOTONIC`, which stands still during a suspension.

**Fix for ids.** A process stands for a member only with proof that the registered one has exited (`GatewayMembers.matchesProcess`): it holds the lock of the same data directory, or the same port in the same network namespace of the same running kernel (`SocketIds`). The first fix accepted an equal address, which two machines can advertise. The directory alone would have needed an operator after each lost disk of a single gateway. Any other process is a new gateway, and its predecessor is fenced like every silent one.

**Fix for clocks.** Leases run on `CLOCK_BOOTTIME` (`BootTimeScheduler`). A hypervisor can stop that too, and leaves no trace in the guest. But every result carries the worker's clock, so `WorkerClock` ends the lease if that clock has passed its expiry, before the result is written.

**Cost.** If more than half of the gateways crash and return with neither their disks nor their kernels, they serve, but changes need a forced removal; and such a gateway cannot join without a controller. It takes over the quota share of its id at once, so two running processes with one id both use that share. Each message of a worker costs a reading of the clock.

**No fix is possible** for what remains.

- A block-level clone of a gateway's disk starts on another machine, while the original is cut off. The leader receives the same messages as after a power failure of the original, when changes must resume without an operator.
- The gateway's clocks stop, and so do those of its workers. Its inputs equal those of a partition without a pause, in which it must use the rest of its lease. Only a quorum round for every request would differ. The excess is at most 4 s, and only while it reaches neither the leader nor a peer.

**Not built.** A worker process that the gateway first meets after such a pause cannot show it either. Its replicas would have to wait for the next renewal, at every new link.

**Tests.** `DuplicateGatewayIdTest` and `StoppedClockTest` (one test of each is expected to fail), `GatewayCoordinatorTest`, `GatewayMembershipTest.successorOnAnotherMachineServes`, `BootTimeSchedulerTest`.
