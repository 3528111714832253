# Lost changes went unnoticed once every gateway had restarted

**Found by** the project's own review. If a majority of the controllers returned with old disks after a power failure, revoked digests and keys served again without an error.

**Cause.** Only the gateways' memory held the evidence. Once that was fixed, a gateway that never had the lost change still got a lease until one that had it connected, and a forced restore took the running controllers' word.

**Fix.** `PolicyStore` writes the whole policy to the gateway's disk, and the gateway confirms a revision only afterwards. After a restart it shows that version in its hello, refuses anything that does not include it, and supplies it to a forced restore.

A leader gives no gateway a session until its history is verified (`RollbackDetector`). Any of these does that:

- A majority of the controllers has run since an earlier verification, a bootstrap or a forced restore. That flag is only in memory, so no old disk has it. Failovers and rolling restarts thus need no gateway.
- A majority of the gateways, each with its own state, knows nothing newer. Half of them had stored every acknowledged change.
- Every gateway has answered or was removed by force, so no evidence is left to wait for.

Asking the gateways at every election was rejected: the loss of one of two zones would stop all serving. A first version did just that during an upgrade, as a model-run black-box test found.

**Cost.** If a majority of the controllers restarts while half of the gateways are down, the others serve nothing until those return or are removed by force. The nodes cannot tell that from a rollback. An acknowledgement includes a synced write on the gateways.

A later black-box test showed that one gateway with an old disk overruled two newer gateways and a worker, which had the change and connected 15 s later. Now a gateway that had no state at the verification overrules nobody in that term. And no majority overrules a node whose revision a leader of this very history created, because no copy of the cluster has such a revision. That stopped the leader, but the old gateway went on renewing its own lease. So after such proof, the leader's refusal also suspends each gateway that lacks the change, until a leader grants it a lease.

**The workers are a third witness.** With old disks on a majority of the controllers and empty ones on the gateways, a power cut left no evidence, because a worker kept its policy only in memory. It now writes the version to its disk within 3 s (`VersionStore`), and shows that in its hello. The leader stops as it does for a running worker. If a majority of the gateways overrules the version, as one from a copy of the cluster, the restarted worker is admitted and overwrites it.

Recording each revision in the store was the alternative. A revocation must not wait for the store, and the pool must start without it, so that evidence would be best effort too. It would need a new operation in the bundled store and in S3, and is one witness where the workers are hundreds. It was not built.

**No fix is possible** if no node that reaches the leader has the change. The nodes then see exactly what they would had it never been made. That takes old disks on a majority of the controllers, and lost disks on the gateways and on every worker, or the time until such a worker connects. The same holds for an unlisted node whose revision is from a term that the log has lost entirely, once a majority of the gateways has adopted the old history and the leader does not know that they began without state: it looks like a node of a copy of the cluster, which must not stop the original. P4 excludes a majority of old disks.

**Why waiting for the workers, or for the store, is no fix either.** Either would close the time until such a worker connects only if the leader never
served without an answer from a node that has the change.

- Workers are not part of an acknowledgement, so any one of them may be the only holder, and the leader would have to wait for all that the old log lists. The holder
  may also have joined after the snapshot, so that the log does not list it. Even that wait is therefore unsafe, and one worker that has left would block every start.
- Making the workers part of the acknowledgement needs a fenced set of workers, like that of the gateways. Changes would then stop whenever half of the workers fail, and
  every change in the size of the pool would wait for a fence.
- A revision in the store proves something only if no change is acknowledged without it, and no start happens without it. A revocation would then fail while the store is
  down. Without both waits, the store is one more witness that may be absent.

Each of these adds a set of disks that must be lost too, and none changes the execution in which all of them are old.

**The admin API** used to show the old pool until a gateway connected, so a backup or `artifacts gc` could rely on it. Reads, deletions of artifacts and changes of members now wait for the verification, and get 503 after 7 s. The gateways, the status, the events and the store's address stay readable, under that log's tokens, so that an operator can remove gateways. The cost: no backup can be saved in that state.

**Tests.** `RollbackTest`, `RollbackDetectorTest`, `RecoveryRuleTest`, `PolicyStoreTest`, `GatewayCoordinatorTest`.
