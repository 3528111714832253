# A replaced controller disk supersedes a later change

**Status: open.** Found by the exhaustive check of `RecoveryModel`, and reproduced by a model-run test on real processes.

**Symptom.** A revoked key is accepted again, although only one of three controllers and one of three gateways have returned with old disks. That breaks P4.

1. The power fails just after a controller has stored a new epoch, before any other member has read it.
2. That controller returns with an empty disk, one gateway with a snapshot from before its promise, and the other gateway with that promise stays down.
3. The members restart the earlier epoch, which acknowledges a revocation.
4. The controller returns with its previous disk, whose epoch wins.

It repeated, and passed without the last step. One run of fbe65a62 passed, perhaps by its timing, so a regression is not excluded. Release 0.5.0 did not promise this case.

**Cause.** The members may restart an epoch while one of them has promised a later one, if the gateways that answer know nothing of it.

**Fix.** None was built. [The design's entry](../witness-recovery.md#only-running-gateways-are-witnesses) describes one.

**Test.** None. `RecoveryModel.removeLostOrigins` leaves these states out, and must go with the fix.
