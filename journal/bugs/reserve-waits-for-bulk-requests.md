# A lost critical reserve waits for a displaced bulk replica's requests

**Found by:** a model-run black-box test of placement.

**How it showed:** In a full pool, receipts got no result for 44 s after their worker was killed, while a bulk replica
finished four requests of 15 s.

**Cause:** An evicted replica kept its memory until its running and queued requests had ended.

**Fix:** After a pinned replica has waited 0.25 s, `Residency` stops as many evicted replicas as it needs, and refuses their
requests, which the gateways send elsewhere. Critical models, and a replica that its own model replaces, finish theirs.

**Cost:** The stopped requests begin again, or fail if their model has no other replica.

**Test:** `ResidencyTest.pinnedReplicaDoesNotWaitForTheLongRequestsOfItsVictim`.
