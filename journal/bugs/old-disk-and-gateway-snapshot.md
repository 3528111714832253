# One old controller disk and one gateway's snapshot lost an acknowledged change

**Status: fixed.** Found by the exhaustive check of the recovery, recorded as a limit, and shown on real processes by a model-run check of durability.

**Symptom.** A key was revoked while one controller and one gateway were down. After a power cut those two returned, beside a controller and a
gateway from snapshots. They began a new epoch without the revocation, and accepted the key.

**Cause.** A recovery without an absent member took the gateways' disks as proof, and a gateway cannot recognize a block-level snapshot.
A forced restore did the same.

**Fix.** Only gateway processes that have kept running are witnesses. [The design](../witness-recovery.md#only-running-gateways-are-witnesses)
has the rules and the options. P4 has the conditions of release 0.4.0 again.

**Cost.** After a power cut, every controller must answer, if only with an empty disk.

**Tests.** `RecoveryModelTest`, `WitnessRuleTest.oneSnapshotOfAGatewayHidesNoAcknowledgedChange`,
`DuplicateGatewayIdTest.restartedProcessConfirmsAChangeOnlyToALeaderThatCanGrantALease`, `WitnessRecoveryTest.restartedGatewaysAreNoWitnessesAndAnEmptyMemberEndsTheWait`.
