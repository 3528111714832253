# A forced restore after a rollback can discard the gateways that proved it

**Status: open; no fix was attempted, and it has no test.** Found by a model-run black-box test of rollback detection.

**Symptom.** The only controller and one gateway returned from a file backup. Two later gateways held a key's revocation, so the leader stopped and advised `snapshot restore --force`. In 3 of 8 runs, that succeeded without a warning, and every gateway then served the revoked key (0 of 3 at 674dece). If only a worker held the revocation, it happened in every run, at 674dece too.

**Cause.** `PolicyCollector.completePoll` ends once every gateway of any one policy has answered. The old policy lists only the old gateway. Workers are not polled.

**Related.** A registered gateway that returns with its disk from a restored copy of the cluster is taken as proof of a rollback. The other gateways then answer 503 (4 of 4 runs), and the advised restore revived a revoked key in the one run that checked it.

**To try.** Poll until the timeout, and require `--accept-lost-revocations` if any node has a version that the result lacks.
