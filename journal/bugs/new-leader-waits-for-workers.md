# A new leader either delays loads or orders needless ones while workers are joining

**Found by:** a run with 4,000 workers and TLS, and a model-run review.

**How it showed:** With synthetic workers, a new leader saw the reserve whole after 8.5 s, and ordered about 2,600 needless
changes ([leader failover](../leader-failover.md)). While under 85% of the workers have connected, loads wait for up to 14 s.

**Cause:** The leader cannot tell a dead worker from a late one. Handshakes are limited to 256 at a time, and a worker whose
handshakes fail waits up to 4 s, longer than the 3.5 s that the planner assumes.

**Fix:** The gateways can tell. Each lists the workers to which it has a link, with their serving replicas, for a new leader. `LateWorkers` counts these toward
reserves and demand until the worker reports, that gateway loses the link, or no late worker has joined for 5 s. So planning begins after 3.5 s, and loads only
what is missing. Without such a list, as from a gateway of 0.3.0, the leader waits as before. A [stall of the handshakes](handshakes-stall-new-leader.md)
of over 5 s still causes needless loads.

**Cost:** The replicas of a worker that reaches only the gateways are replaced after 5 s or more, not 3.5 s. They serve meanwhile.

**Test:** `MissingReportsTest`: `lostReplicaIsReplacedWhileWorkersAreJoining`, `lateWorkersCauseNoLoad`, `changeWhileWorkersAreJoiningLoadsOnlyWhatItAdds`
and `replicaOfALateWorkerIsReplacedOnceItCannotCount`, with 200 workers in virtual time. With 4,000 synthetic workers, that stall hid any gain.
