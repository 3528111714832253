# A controller that restarted while another was absent waited indefinitely

**Status: fixed while the gateways keep running.** Known from the design of the recovery (`../controller-recovery.md`).

**Symptom.** One of three controllers was down, and a second restarted; or all restarted while `--peers` listed one that was gone. No change was possible until the absent one returned or an operator acted. If the gateways had restarted too, nothing was served.

**Cause.** A restarted controller cannot tell whether its disk is current. Take A, B and C, with C cut off for a while. In one execution, A dies and B crashes and restarts. In the other, A and B acknowledge a change, A is cut off, and B restarts with its earlier disk. B and C see the same in both, and starting would lose that change, with only one old disk.

**First fix, for clean stops.** After SIGTERM a controller reports a fingerprint of its log, term and vote to just enough running members for a majority (`StopReports`). They confirm it to the first process that calls under its id, and no process can start without calling one of them. With that proof, the restart equals a pause. It starts only if no other member has polled it for 3 s, since that one may be starting on the assumption that it waits. A stop takes up to 1 s longer while a member does not answer.

**A wrong conclusion.** This entry used to say that no fix is possible after a crash, because a change of members was acknowledged without the gateways, and the absent leader could reach them later. Both could be changed.

**Second fix.** A majority of the gateways shows that it has nothing newer, and promises to refuse the old epoch (`../witness-recovery.md`). Changes of members wait for the gateways.

**No fix is possible once the gateways have restarted too,** as after a power cut or a clean stop of the whole pool. Release 0.5.0 trusted their
disks after a power cut, which [lost a change](old-disk-and-gateway-snapshot.md). Doing so after a clean stop would lose it with a single gateway's snapshot.
[The design](../witness-recovery.md#only-running-gateways-are-witnesses) has the proof, and the model's defect `GATEWAY_TRUSTS_ITS_DISK` the execution.
`WitnessRuleTest.gatewaysThatHaveStoppedCleanlyRemainWitnesses` is expected to fail.

**Tests.** `WitnessRecoveryTest`, `RecoveryModelTest`, `ControllerRandomFaultsTest`; for clean stops, `StopReportsTest` and `DiskFailureTest`.
