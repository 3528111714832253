# The checks of release 0.5.0

All runs were on one virtual machine with 32 CPUs, on three to nine of them, while builds and tests ran on the others.
The earlier releases are 44d2798 (0.2.1), fb3a3fd (0.3.0) and d58caf23 (0.4.0). The frozen commit is f8535267. Its production code and build files
equal those of f76bccbf, so runs from that commit on tested the released programs.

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
| `upgrade.py` | 4e505f05 | 3 | 16,294 of 16,320 critical | Fails. All 26 misses, 15 late replies and 33 samples of an incomplete reserve came in the first 50 s, in which the cold pool of 0.4.0 saturated the CPUs |
| `upgrade.py` | 7241da1a | 6 | 11,089 of 11,089 critical | Every check passes |
| `upgrade.py` | f8535267 | 4, shared with the whole test suite at the end | 15,282 of 15,301 critical | Fails. 4 missed in the first 28 s, on the cold pool of 0.4.0. 15 missed in the last 12 s, after the test suite had started, while the generator was up to 0.5 s late. The 27 late replies are from those two periods, and the 24 samples of an incomplete reserve from the first |
| `upgrade_deployed.py` | 4e505f05 | 3 | 1,668 requests without a result, 12 of them critical | Fails. The generator was 34 s late. The canary of 0.4.0 had not loaded when its share was first sampled; the script now samples it only after the controllers' upgrade |
| `upgrade_deployed.py` | 7241da1a | 6 | 4,890 of 4,890 critical; 34 other requests without a result | Fails. 5 missed while only the store was being replaced, and 29 were shed or late while the new gateways and the proxy warmed up on the same CPUs. 5 replies were up to 116 ms late |
| `upgrade_deployed.py` | f76bccbf | 9 | All 10,578, of which 3,737 critical | Every check passes |

So each script has one passing run, and needs six or nine CPUs for it. No run had a wrong answer, a result from a revoked digest or key, or a lost change. In the passing run of `upgrade.py`, 3 bulk requests got `NO_CAPACITY`,
and the unreserved small models, which share the last free replicas, got a few `MODEL_LOADING` and `DEADLINE`.

`upgrade_versions.py` from 0.3.0 through 0.4.0 to f76bccbf passed: every result came from the expected version.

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

## The regression cases

These are scripts outside the repository, one for each bug that was found in an earlier release. Each starts its own cluster.
Those that upgrade a pool started from 0.4.0.

| Section | Commit | CPUs for each | Passed at once | After a rerun |
|---|---|---|---|---|
| Wrong answers | 4e505f05, and again f8535267 | 3, 4 | 6 of 6, both times | |
| Fixed before 0.4.0 | 4e505f05 | 3 | 119 of 122 | 122 |
| Recovery | 7241da1a | 6 | 6 of 6 | |
| Catalog | 4e505f05 | 3 | 2 of 2 | |
| Models | 4e505f05 | 3 | 9 of 9 | |
| Faults of 0.2.1: control and models | 4e505f05; one case f76bccbf | 3 | 23 of 23 | |
| Faults of 0.2.1: load | f76bccbf | 8 | 5 of 6 | 5 |
| `power_cut --missing zone` | f76bccbf | 6 | Passed, with the first receipt 11.9 s after the last node's start | |

Only the first section was repeated on the frozen commit. `large_payload_surge` ran without `--tls`, and missed 0.74% of its receipts; the limit is 1%.

| Failure | Cause | Result |
|---|---|---|
| `repeat_after_503_fails` | [A bug](bugs/repeated-apply-after-rollout-step.md): a repeated `apply` got 412 after a step of a rollout | Fixed in ef4ee719, and passes |
| `restore_drill_overwrites_original` | It sends requests without a key to a pool that has keys, which is an upgrade step in the changelog | Passes with `MODELPOOL_ALLOW_ANONYMOUS=true` |
| `k4_forced_restore_beside_partition` | The machine lacked `nft` | Passes on f76bccbf with it |
| `slow_workers` | Not established; see below | Failed in both runs |

Three cases were written for older releases, and also ran from those. `upgrade_damaged_manifest` from 0.3.0 passes. `upgrade_retired_digest` from 0.3.0 passes only
because no request gets a result while its gateways are of that release, and `upgrade_drops_acknowledged_fields` from 0.2.1 stops when the first upgraded node does not become ready.
Both mix 0.5.0 with nodes older than 0.4.0, which the changelog says are refused.

### `slow_workers` has not passed

Two of 20 workers share their CPU with busy processes, in six periods of 14 s. At most 1% of the receipts may miss in each. It needs eight idle CPUs, which no run had throughout.

| Commit | Conditions | Missed %, with 0, 2, 3, 0, 2 and 3 busy processes | Stolen % of the CPU time |
|---|---|---|---|
| f76bccbf | The test suite ran on the same CPUs | 0.8, 15.2, 4.4, 1.1, 5.3, 11.1 | 0 |
| f76bccbf | The host withheld CPU time | 0, 0.07, 15.6, 55.6, 60.3, 77.9 | 0.2, 1.8, 21, 55, 43, 48 |
| 0.4.0 | The host withheld less | 0.9, 4.4, 7.1, 0, 0.6, 4.4 | 10, 3.1, 6.7, 1.9, 0.4, 6.0 |

The only two quiet periods of 0.5.0 were within the limit, and 0.4.0 failed too. That suggests load from outside, but does not exclude a regression. Repeat it on an idle machine.

## The archive and a fresh clone

`bin/release` builds the archive. On 379a9dfa, which has the released programs, with 6 CPUs:

- `bin/modelpool demo` passed in a fresh clone, with P1 to P6 held and all 6,053 receipts in time. It missed two goals that it does not enforce at that size:
  a worst second of 79 ms (70), and 124.1 invoices/s (125.9).
- From the unpacked archive, with the clone moved away, `demo` passed. After `up --empty`, `deploy` served an ONNX model, the example program and a Python class, and each answered a request.

All of that passed again on f8535267, on 4 CPUs beside the test suite. There the clone's `demo` met 4 of its 6 goals, as before. The archive's met 2,
with 99.95% of the receipts in time and a p99 of 40.3 ms; it violated no promise.
