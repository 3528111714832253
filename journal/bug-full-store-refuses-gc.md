# After an upgrade, `artifacts gc` cannot free a full store

**Found by** a model-run black-box test of the operator's tools.

**Status: open.**

**Symptom.** If the store's disk was full before any cluster registered, `artifacts gc` refuses.

**Cause.** It deletes only while this cluster is the only one registered, and a registration needs a block.

**Attempt.** Keeping registrations in memory was rejected. After a restart of the store it would forget a cluster whose controllers are down, and delete its artifacts. The error now names the full disk; freeing a few blocks ends it.

**Test.** `StoreNodeTest.storeThatCannotRecordARegistrationAllowsDeletions`, expected to fail.
