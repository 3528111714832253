# Revoking the old digest after a halt on the signature loads an undone digest

Found by a model-run black-box test of the core. The undone digest answered 100 of 100 requests.

**Cause.** Every digest that had ever completed stayed a fallback, and the new signature was compared with it.

**Fix.** An undo removes its version from the proven ones. A version that halted only on its signature takes over when the serving one is revoked.

**Test.** `RolloutRecordTest.revocationAcceptsANewSignatureAndRevivesNoOlderDigest`.
