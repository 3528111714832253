# An independent check of shared processes, tenants and pipelines

`benchmarks/promises/` checks about 20 models, each in a process of its own. This model-written check covers what was added after f599e4d3. It was written
from `docs/`, and uses only the command line, the admin API, REST inference and `/metrics`. Its driver was a temporary script on the modules of
`benchmarks/promises/`, and is not in the repository.

## Method

Three controllers, three gateways and four workers ran in network namespaces, on three CPUs of a busy machine. The runs therefore say nothing about latency.

- The pool had 360 synthetic models, 97% of them with `isolation: shared`, which needed more memory than the workers had. It also had a critical model, a model that one tenant flooded,
  a tenant with a quota, and two Python pipelines that call three of the models.
- Eight writers replaced, rolled out, revoked, deleted and re-created single models, and changed their priority and isolation. Three more incremented one counter with `If-Match`.
  Others replaced one pipeline, and created and revoked keys.
- Clients sent 260 requests a second without retries. A third of the catalog's requests went to the models that were changing.
- Two series of faults overlapped for 170 s. One killed, paused, isolated or erased workers, and killed or paused their model processes. The other did that to the leader or a gateway,
  gave a gateway an old disk, killed all gateways, or killed all controllers with one gateway.

| Promise | Check |
|---|---|
| P1 | Each request has a well-formed reply unless its gateway was killed. A result has the hash of its own input and digest, and so has each call of a pipeline |
| P3 | The results of the flooded model, and those of the tenant with a quota, stay within `rate × T + burst` |
| P4 | A read before each change, and one at the end, shows the last acknowledged entry. No increment is lost. Workers have a revision 5 s after its acknowledgement. An acknowledged model is never unknown |
| P5 | A result's digest was approved for that model at some time during the request, also below a pipeline. A revoked key gets 401 or 503. A deleted model gets 404 or 503 |
| Tenants | A pipeline sees its client's tenant, and can call only the models that the client's key names |
| Recovery | After the faults, every model gives its expected reply at every gateway |

The checks of replies and revocations fail on a history with a changed input, a changed tenant, a removed reply, or acknowledgements that are 0.3 to 0.5 s earlier.

## Runs

| Commit | Requests | Results | Sent within 1 s after a revocation | With a revoked key | Calls of pipelines | Changes of models | Faults of nodes | Violations |
|---|---|---|---|---|---|---|---|---|
| 72bf3283 | 55,909 | 27,441 | 1,473 | 3,502 | 3,645 | 1,144 | 40 | 0 |
| 4d880649 | 51,734 | 23,113 | 1,673 | 3,071 | 3,144 | 1,505 | 37 | 0 |
| ea321711, with 150 s of faults | 48,560 | 26,677 | 1,911 | 2,994 | 4,455 | 1,602 | 39 | 0 |

`run.py --short` passed on ea321711, with 39,319 requests. The runs did not cover ONNX models, gRPC, TLS, limited tokens or a policy that is large enough for a gateway to store it as a difference.

## Findings

1. Refusals said that the tenant had reached its fair share where no share was involved, as for a model without an approved digest. c97aaafe fixed that.
2. A tenant with 5 requests/s beside one with 52, on a quota of 25 with a burst of 10, had 9 of about 460 requests refused while no gateway had failed within 6 s. That is 2%, and P8 allows 0.1%.
   The gateways lacked CPU time, which P8 excludes, but three gateways also have only three tokens each. On ea321711, it was 1 of 427.
3. A restarted gateway that lacked CPU time refused critical requests with `NO_CAPACITY` after 2 to 7 s. It did not set `modelpool-degraded`, so a client would not have tried another gateway for that reply.

## Changes to existing tests

The review read the removed and changed lines of the tests and checkers from f599e4d3 to ea321711. Those that are not listed follow a changed interface or a documented change of behavior.

| Change | Verdict |
|---|---|
| b8bca90c, the [five repairs](weakened-tests.md) | Stricter. CI has 15 s of random faults, and one leaked child still passes while a worker has no spare process |
| ffa3b817, a new image for each mount | As strict: the copy has only what had reached the image |
| c8485c23, shared replicas in `ReserveCheck` | As strict for models that cannot share, and memory still counts all. It does not notice quarantined replicas beyond `--max-models`, because it reads the scenario and not a replica's `isolation` |
| c5fcbc2a, batches in any order | Weaker: it hid that a tenant's batch passed older requests. The queue was fixed and the exact order is back |
| `PlacementTest.moreBusyModelsThanRoomNeitherThrashNorTouchPinnedReplicas`, with longer loads | Weaker: no test bounded the evictions among busy models that load within their deadline. `OnDemandLoadTest.equallyBusyModelsDoNotThrash` now does, in virtual time |
| `ImpairedWorkerTest.probationDoublesAfterARelapse`, which pauses the busiest worker | As strict: its assertions and times are the same |
| `ReserveGuardTest` without a fetching replica | That case has moved to `SharedReplicaTest` |
| `bin/test` with parallel modules | With a mock of Maven, it selects all 17 modules and fails if any module, the lint or the format check fails. With Maven, the selected module's tests run and their failure is reported |
