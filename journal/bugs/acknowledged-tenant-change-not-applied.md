# A merge of a tenant was acknowledged and not applied

**Found by** a model-run check of durability on 0.5.0. A merge got 503, another changed the tenant, and the first file then printed "Acknowledged" without any effect.

**Cause.** `PoolRoutes.findLastChange` took the call for a repetition unless a later change had superseded it, and looked only at models for that.

**Fix.** A call is a repetition only while the stored tenants equal the file's.

**Test.** `StoredObjectsTest.requestThatOnceFailedIsAppliedAfterALaterChange`.
