# Errors and figures that hid their cause

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `Protobuf parsing failed` for a tar.gz or ORT file; `Use JsonReader.setStrictness` for an ONNX file | The runtime's parser spoke first | Both load, and any other file is [named by its type](../deploy-command.md) | `FormatDetectorTest` |
| Messages with `java.nio.file.NoSuchFileException` or a Jackson feature | Exceptions were concatenated | `ErrorMessages` and `JsonErrors` | `PoolFileTest` |
| A no-break space was reported on the next line | YAML does not count it as a space | It is one, and other invisible characters are printed as code points | `PoolFileTest` |
| `apply --dry-run` called unloadable artifacts valid | Only the digest was looked up | The store inspects them | `ModelRoutesTest` |
| A `timeout` of 30, meant as seconds, looked like an overload | The refusal named only the remaining time | It names the request's timeout and its unit | `AdmissionTest` |
| `describe` blamed capacity for requests that name an inactive version | They counted as demand and as refusals for capacity | They are refused before the quota, and count as neither | `AdmissionTest` |
| A service time of 19 ms beside a p50 of 442 ms | The estimate rose slowly from a warm-up with zeros | The median of the first samples replaces it | `PlannerDemandTest` |
| A worker that exited on SIGTERM was `lost` | Its last report was ignored | It has `left`; the metric still counts it as lost | `PlannerReserveTest` |
| `measure` sent a `BYTES` tensor to every model | It never read the metadata | Its random inputs follow the signature | `RandomInputsTest` |

**Open.** With strictly sequential requests, a gateway keeps using the replica that answered last, also if another is twice as fast.
A replica counts as slow only against its peers' samples, and the others then have none. `SlowReplicaTest.sequentialRequestsMoveToAFasterReplica` is expected to fail.
A replica that slows down later is left, because it is compared with the earlier samples.

**Tried, and reverted** (d492baef): a gateway tries each replica that it has never used, while the model has no attempt in flight. That test then passed. But `PlannerScenarioTest.slowMachinesGetEveryLoadAndReplacementAtOnce`
counted 77 loads of the surge instead of over 80, and the cause was not traced. Preferring unused replicas under concurrent requests too failed three tests of bursts and of locality.
Trying a second replica only while exactly one has been used would change less, and was not built.
