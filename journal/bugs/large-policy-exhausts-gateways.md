# A policy near its size limit can end every gateway

Found by a model-run test of the documented limits, with 199,000 models. Open.

All three gateways exited with `OutOfMemoryError` when one change raised every quota of a policy of 90 MiB. With 70 MiB, they exited at `snapshot restore --force`, and two exited when the third started with an empty disk while there was no leader. Smaller pools survived, but stalled: for over a second with 100,000 models and the empty disk. The forced restore passed with 20,000 models, and the change with 1,000 changed models.

**Cause,** from the code and the heap metrics. The limit of 96 MiB was derived from the size of a link message, not from the gateway's heap of 480 MiB. A snapshot takes about twice its serialized size, and a change of every model needs two. `PolicyFormat.writePolicy` then encodes the whole difference into one array. For a peer or a forced restore, `PolicySnapshot.createUpdate` and `toPolicy` parse every model, and the link copies the result into one array.

**Not fixed.** No attempt was made. The policy would have to be written and sent in parts.

**Tests.** `LargePolicyMemoryTest`, expected to fail. It measures these copies with 10,000 models, and does not exhaust a heap.
