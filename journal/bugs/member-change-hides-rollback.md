# A change of members hid a rollback

**Found by** a model-run black-box test of the controllers. The only controller returned with an old disk, and `members add` ran before the gateways started. All three then served a revoked key.

**Cause.** The change raises the revision to that of its epoch, and the previous lineage segment seemed to cover every number in between, the lost ones included.

**Fix.** The skipped revisions get a segment that no policy has (`PolicyLineage.skipToRevision`). A change of members also waits until the history is [verified](rollback-after-gateway-restart.md).

**Tests.** `HandoverLineageTest`, `RollbackTest`.
