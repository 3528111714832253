# A registered gateway with its disk from a restored copy stops the pool

**Status: open; no complete fix is possible.** Found by a model-run black-box test of rollback detection.

**Symptom.** A gateway returns under its registered id and address, with a data directory from a restored copy of the cluster. The leader takes that for proof of a rollback, and every gateway answers 503. Serving resumes after that gateway has restarted with an empty `--data-dir`, and `snapshot restore --force` has run. [No revocation is lost](restore-ignores-newer-gateways.md) by that.

**No complete fix is possible.** Take a controller and gateways A, B and C. In both executions, the controller, A and B lose power and return with their own disks. Meanwhile a backup is restored elsewhere, C joins it, A and B are removed from it by force, and a key is revoked there. Then C dials the first controller. In one execution the restore was a drill. In the other it was the recovery, and the revocation must hold. The nodes receive the same messages in both, so a leader that lets A and B overrule C serves a revoked key in the second. Safety was chosen.

**A partial fix is possible, and was not built.** A leader that has led since before the backup could overrule C, because a recovery requires it to be stopped. The hello would have to carry the revision from which the restore continued. Any election after the backup would disable it.

**Test.** `RollbackDetectorTest.registeredGatewayFromARestoredCopyStopsNoLeader` is expected to fail.
