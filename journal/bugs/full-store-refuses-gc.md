# After an upgrade, `artifacts gc` could not free a full store

**Found by** a model-run black-box test of the operator's tools. If the store's disk was full before any cluster registered, `artifacts gc` refused.

**Cause.** It deletes only while this cluster is the only one registered, and the directory of the registrations needs a block.

**Fix.** If that directory cannot be created, the registration is an empty file beside it, which needs none. Keeping registrations in memory was rejected: after a restart the store would forget a cluster whose controllers are down, and delete its artifacts.

**Limit.** A file system that cannot create even an empty file still refuses, with an error that says so.

**Test.** `StoreNodeTest.storeThatCannotCreateADirectoryStillRegistersClusters`.
