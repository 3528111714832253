# Models with many approved versions exhaust a worker's heap

Found by a model-run test of residency. Open. A worker with the default options exited with `OutOfMemoryError` at 800 to 1,300 small models with 200 approved and labelled versions each, and its critical replica ended with it. With one version each, it held all 1,500.

**Cause.** `ModelCommand.MAX_SHARED_REPLICAS` assumes 8 KiB of heap for each replica. But `ExcerptFeed` sends whole models, and the worker keeps each with all of its approvals and labels, both serialized and parsed.

**Not fixed.** No attempt was made. An excerpt could be limited to the approvals in use.

**Test.** `VersionHistoryTest`, expected to fail.
