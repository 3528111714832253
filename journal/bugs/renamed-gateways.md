# Gateways that returned under new ids served nothing

**Status: fixed on a machine that has not rebooted.** Found by the project's own review, and shown by a model-run check of durability.

**Symptom.** The controller and then both gateways stopped, and all returned with their data directories, the gateways under new ids. Every request got
`POLICY_STALE` until the old ids were removed by force.

**Cause.** A gateway's files are in a subdirectory that is named after its id, so the new process had an empty disk. The leader
[waits for a majority of the listed gateways](rollback-after-gateway-restart.md) after a restart of the controllers.

**Fix.** A new id takes over the only subdirectory, if it can lock it (`GatewayDirectories`). That also keeps its unsent usage reports. The leader counts the disk
for the verification, lets the process confirm fences for the earlier entry, and replaces that entry in one change. If the earlier id returns, it has another socket id,
so that it does not stand for the same entry.

Only verifying the history was rejected: the pool would serve, but changes and the quota shares would still wait for the old ids.

**Why not after a reboot.** The first design took over any directory. A cloned virtual machine with a new id, which is safe today, would then have confirmed revocations
for its running original. So the directory records the kernel and the device that last used it, and only there does its lock prove an exit.

**Two regressions of that fix,** which a model-run test found on real processes. A listed gateway that started in another listed gateway's directory counted for both ids, so one
of three verified an old controller disk, and a revoked key was accepted. Its state now counts only for the directory's owner. And if a new gateway took the directory of the only one just
before that returned, the leader found no record for the entry, and every change got 503. It now also looks for the renamed process.

**What remains.** After a reboot, or if the new process exits before it is registered, the old ids need a forced removal as before. So do gateways that are simply gone.
Not waiting for those would serve a revoked key whenever most controllers have old disks, which for a single controller is one disk.

**Tests.** `GatewayDirectoriesTest`, `RollbackDetectorTest.gatewayWithItsOwnDiskVerifiesTheHistoryUnderANewId`,
`DuplicateGatewayIdTest.processWithAnotherIdCountsOnlyIfItHasTakenOverTheDirectory`, `RollbackTest.gatewaysThatReturnUnderNewIdsReplaceTheirPredecessors`.
