# Prior art

How production multi-model servers reserve resources, pin models and evict them, and what modelpool takes from each.
The table gives defaults, as read in each project's source or documentation; none of these systems was benchmarked for it.
"None" means that those sources show no such mechanism.

| System | Reservation | Pinning | Eviction | Request for a cold model |
|---|---|---|---|---|
| KServe ModelMesh | None per model | None | Least recently used, weighted by size, with a minimum age | Waits |
| NVIDIA Triton | Instance counts; an optional rate limiter | Every loaded model | Manual | Fails |
| Seldon Core 2 | Declared memory per replica | Every model, unless memory is overcommitted | Least recently used, to disk | Waits |
| Ray Serve, multiplexed | Per deployment, not per model | None | Least recently used, by model count | Looks for a warm replica, then loads |
| TorchServe | Processes per model | Every registered model | Manual | Fails |
| TensorFlow Serving | Memory estimated from the file size | Every configured model | Old versions only | Fails |
| SageMaker multi-model endpoints | None | None | Unused models; the disk copy stays | Waits |
| Gateway API Inference Extension | None; requests have priorities | Out of scope | Out of scope | Can queue |

They fall into two groups. Triton, TorchServe and TensorFlow Serving keep whatever they were told to load, on one machine,
so nothing is evicted by surprise and nothing adapts to demand. ModelMesh, Seldon, Ray and SageMaker treat memory as a cache,
so they adapt, but a surge for one model can evict any other. None of them combines a pinned set with per-model quotas,
a pool-wide limit on downloads, or the revocation of a digest within a bounded time.

## What modelpool takes from them

| Observation | In modelpool |
|---|---|
| The caching servers evict by recency alone. AWS recommends dedicated endpoints for models with strict latency needs. | Replicas have a class. A pinned one is never a victim, and reserves that do not fit the live workers are refused. |
| A full ModelMesh instance refuses a load while even its oldest model was used recently. | An elastic replica has a minimum residency, and yields only to a model with twice its need. |
| Seldon evicts in a loop without knowing how many victims it needs. Ray evicts before the load that may fail. | All victims are chosen before any is evicted. Memory is reserved before a process starts and released when it has exited. |
| Seldon reports an evicted model as ready, and Ray advertises a model that is still loading. | Gateways route only to replicas that their worker reports as verified and warmed up. |
| ModelMesh considers scaling out every 10 s. | The planner runs every 25 ms on the offered rate, refusals included, and asks for all replicas at once. |
| Seldon and SageMaker keep evicted models on disk. | Workers keep a verified disk cache, and placement prefers a worker that has the artifact. |
| Load limits in the open-source servers are per process. ModelMesh orders its load queue. | Transfers are planned for the whole pool, critical models first. |
| Triton's rate limiter delays executions but refuses nothing. One TensorFlow Serving user saw a load raise another model's p99 fivefold. | Execution slots are reserved as well as memory, and a critical model's slots are exclusive. |
| The gateway extension dispatches strictly by priority. | Priority orders only unreserved time. Every model has a quota and may have a guaranteed share. |
| ModelMesh switches an alias once the new version has as many copies. TensorFlow Serving can load before it unloads, but on each server alone. | A rollout loads before it drops, in batches across the pool, after canaries. |
| Seldon once lost models when its scheduler and a server restarted together. | The desired state is in a replicated log. Only residency is learned from the workers. |
| SageMaker may serve old bytes after an object is overwritten. | Artifacts are named by digest, and every result names the digest that produced it. |

Waiting for a cold model, as ModelMesh does, is kept for models that are not critical, and only within the request's deadline.
`docs/placement.md` describes the result.

## Sources

| System | Where |
|---|---|
| ModelMesh | github.com/kserve/modelmesh: `ModelMesh.java`, `docs/vmodels.md` |
| Triton | github.com/triton-inference-server/server: `docs/user_guide/rate_limiter.md`, `model_management.md` |
| Seldon Core 2 | github.com/SeldonIO/seldon-core: `docs-gb/models/mms.md`, `scheduler/pkg/agent/state_manager.go`, issue 5032 |
| Ray Serve | github.com/ray-project/ray: `python/ray/serve/multiplex.py` |
| TorchServe | github.com/pytorch/serve: `docs/configuration.md` |
| TensorFlow Serving | github.com/tensorflow/serving: `core/availability_preserving_policy.h`, `servables/tensorflow/util.cc`, issue 1866 |
| SageMaker | github.com/awsdocs/amazon-sagemaker-developer-guide: `multi-model-endpoints.md`, `add-models-to-endpoint.md` |
| Gateway API Inference Extension | github.com/kubernetes-sigs/gateway-api-inference-extension: `site-src/guides/flow-control.md` |
