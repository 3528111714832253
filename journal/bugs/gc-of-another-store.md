# `artifacts gc` deleted another cluster's artifacts

**Found by:** a model-run black-box test of the operator's tools. A shared store was a documented limit.

**How it showed:** With another cluster's `MODELPOOL_STORE`, gc deleted that cluster's active digest.

**Cause:** Nothing tied a store to the cluster whose approvals gc read.

**Fix:** A leader registers its cluster in the store at the start of its term and before each lookup. gc and the leader's
deletion route refuse unless theirs is the only registration. Comparing URLs would miss both a shared store and two names of
one store.

**Cost:** One more request to the store for each approval. The registration of a cluster that is gone must be deleted before
gc works.

**Test:** `StoreSafetyTest.gcDeletesNothingFromAStoreOfAnotherCluster`.
