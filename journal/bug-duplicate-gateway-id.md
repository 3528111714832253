# A lease could outlast a revocation with a duplicate gateway id or a suspended machine

**Found by** the project's own review.

**Cause.** A second process under a registered id voted for leases and counted toward fences, so one gateway could be in two disjoint quorums. And leases ran on `CLOCK_MONOTONIC`, which stands still during a suspension.

**Fix.** A process stands for a member only if it has that member's address or storage id (`GatewayMembers.matchesProcess`). The storage id comes from a locked file's inode, so two processes cannot share it. Leases run on `CLOCK_BOOTTIME` (`BootTimeScheduler`).

**Cost.** If more than half of the gateways crash and return with both new addresses and empty disks, changes need a forced removal, as with new ids. The clock adds one native call per millisecond.

**Still open.** Two machines that advertise one id and one address look exactly like a restart with an empty disk. Refusing those would need an operator after each lost disk of a single gateway. A hypervisor that stops every clock of a guest leaves no trace in it; only a quorum round per request would notice.

**Tests.** `DuplicateGatewayIdTest` (one test is expected to fail), `GatewayCoordinatorTest.onlyAListedProcessRelaysAPolicyOrConfirmsALease`, `BootTimeSchedulerTest`.
