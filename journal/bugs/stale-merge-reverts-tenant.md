# A stale or slow merge reverted a tenant's quota

**Found by** a model-run check of durability on 0.5.0. `apply --merge` of a file with an old `revision` restored the quota that another operator had lowered.

**Cause.** Tenants had no revisions, and `ArrivalOrder` knew only models.

**Fix.** `TenantRevisions` stores a revision with each tenant, and the last revision that removed one. A merge gets 412 if it would change a tenant that has changed since. Tenants also have an arrival order. The table of [stored objects](../stored-objects.md) showed that a stale merge could also recreate a deleted model after a forced restore from the gateways, which now gets 412.

**Cost.** Two new fields in the policy. A stale merge gets 412 needlessly if it adds a tenant after another was removed, or changes one that 0.5.0 stored after any edit of the pool.

**Test.** `StoredObjectsTest.staleFileRevertsNothing`, `delayedRequestRevertsNothingUnderAnyLeader` and `forcedRestoreFromTheGatewaysKeepsTheChangeAndItsProtection`.
