# The checks of release 0.5.0

All runs were on one virtual machine with 32 CPUs, on three to nine of them, while builds and tests ran on the others.
The earlier releases are 44d2798 (0.2.1), fb3a3fd (0.3.0) and d58caf23 (0.4.0).

## Rolling upgrade from 0.4.0

Both scripts replace one node at a time in the changelog's order, and check every answer.

- `benchmarks/promises/upgrade.py` has 10 workers and 3 gateways in plaintext. It also makes 12 revocations and quota changes, four of
  them while the workers reach no controller, and restores a backup of 0.4.0 afterwards. Its clients do not fail over, so it excuses the requests
  to the gateway that is being replaced. It revokes the serving digest of `versioned` before another has loaded, so that model has gaps by design.
- `benchmarks/promises/upgrade_deployed.py` is new. It has 6 workers, TLS, keys, the proxy, `tritonclient` over REST and gRPC, large payloads, an ONNX model and a program.
  It holds a canary through the controllers' upgrade, promotes it, revokes a key while gateways of both releases run, and replaces the proxy last.
  Every request through the proxy must have a result, unless its client cancels it or its model exceeds its quota.

| Script | New commit | CPUs | Results during the upgrade | Verdict |
|---|---|---|---|---|
| `upgrade.py` | 4e505f05 | 3, with over half of their time stolen | 13,728 of 14,860 critical | Fails. The generator was 19 s late, and the fourth worker needed over 90 s to start, which ended the run |
| `upgrade.py` | 4e505f05 | 3 | 16,294 of 16,320 critical | Fails. All 26 misses, the late replies and the first incomplete reserves came in the first 50 s, in which the cold pool of 0.4.0 saturated the CPUs |
| `upgrade.py` | 7241da1a | 6 | 11,089 of 11,089 critical | Every check passes |
| `upgrade_deployed.py` | 4e505f05 | 3 | 1,668 requests without a result, 12 of them critical | Fails. The generator was 34 s late. The canary of 0.4.0 had not loaded when its share was first sampled; the script now samples it only after the controllers' upgrade |
| `upgrade_deployed.py` | 7241da1a | 6 | 4,890 of 4,890 critical; 34 other requests without a result | Fails. 6 missed while all workers ran 0.4.0, and 28 were shed or late while the new gateways and the proxy warmed up on the same CPUs. 5 replies were up to 116 ms late |
| `upgrade_deployed.py` | f76bccbf | 9 | All 10,578, of which 3,737 critical | Every check passes |

No run had a wrong answer, a result from a revoked digest or key, or a lost change. In the passing run of `upgrade.py`, 3 bulk requests got `NO_CAPACITY`,
and the unreserved small models, which share the last free replicas, got a few `MODEL_LOADING` and `DEADLINE`.

## Stored data

`StoredDataTest` already opened, for all three releases, the controllers' logs and snapshots, the history of changes, a backup, the store, a worker's cache and `cluster.json`.
It opens a gateway's policy of 0.4.0, the first release to store one. Only the benchmark history of 0.2.1 had a test. `ReportsTest` now also has
histories that 0.3.0 and 0.4.0 wrote, and requires every line of their summaries. For those histories, the new breakdown of a request's time shows all of it as `path`.

## The manual of 0.4.0

A one-off script ran the commands of that manual, with its `examples/`, against the unpacked archive of ef4ee719: a local cluster, inference by the command line,
curl, `tritonclient` and the proxy, 16 reads of the admin API, the pool file, rollouts, drains, backups, keys, sizing, the simulator, and the deployment guide with TLS on loopback addresses.
All worked. The example program loaded, but the script's own request named the wrong input; `upgrade_deployed.py` checks that program's answers.

Every option of 0.4.0's 66 help pages still exists, and so does every metric of its manual, with its labels; the one for certificates was not sampled. All 19 of its scenario files pass `bench --dry-run`.
`javap` shows no public member missing from the Java client's package or the types that its manual uses. No upgrade step was missing from the changelog.
Not run: S3, systemd, the Kubernetes manifests and the HAProxy file of 0.4.0.
