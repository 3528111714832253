# Evicting thousands of idle replicas stalled a worker for seconds

**Found by** a model-run check of residency on real processes.

**Symptom.** One large load evicted about 4,900 idle shared replicas. The worker sent nothing for 6 to 9 s, was declared lost, and its critical model gave no result.

**Cause.** Draining a replica put it into the list of active replicas, and each drain and each removal scanned that list.

**Fix.** An idle replica that drains goes to a queue of its own, and is reported without a scan.

**Test.** `MassEvictionTest`.
