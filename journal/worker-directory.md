# The worker directory is replicated

Gateways dial workers, and learn their addresses from the leader. A new leader knew only the workers that reached it. After a change of leader and a rolling restart of the gateways, nobody dialed a worker that was cut off from the controllers, and it still held a revoked replica after 30 s.

| Option | Verdict |
|---|---|
| Gateways with a leader also merge their peers' directories | A removed worker returns from any peer that still lists it |
| Gateways report their directory to a new leader | Fails when all of them restart together |
| The directory is part of the replicated state (**chosen**) | No change in gateways. One log entry per 100 ms while workers start or leave |

The worker now applies the revocation after 0.5 s (one run, 6 workers, a busy machine). A worker that has not connected for an hour is dropped. Backups omit the directory, because a copy of a cluster would otherwise dial the original's workers and relay its policy to them.
