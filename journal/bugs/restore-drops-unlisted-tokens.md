# A forced restore during an upgrade from 0.2.1 deleted every named token

**Found by** a model-run black-box test of the operator's commands.

**Symptom.** The tokens got 401, although two logs and the backup had them.

**Cause.** A policy of 0.2.1 lists no token ids, and the restore took the gateways' copy of it for a revocation of all tokens.

**Fix.** The gateways' policy revokes tokens only if it is newer than the stored state. If it is newer and lists none, they are still dropped, with a warning: it cannot be told from a policy whose last token was revoked.

**Test.** `ForcedRestoreTest.gatewaysWithTheRevisionOfTheLogRevokeNoToken`.
