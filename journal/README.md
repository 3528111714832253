# Journal

One entry for each design decision: the problem, the options with their figures, and what failed. An entry describes the code
of its time; within a row, later entries replace earlier ones where they differ.

Each bug has a file `bugs/NAME.md`: who found it, how it showed, its cause, the fix or the failed attempts, and its test. The
[known issues](../docs/known-issues.md) link to the open ones.

| Subject | Entries |
|---|---|
| Front end | [front end](gateway-front-end.md), [containment](gateway-containment.md), [CPU time](gateway-cpu.md), [warm-up](gateway-warm-up.md), [isolation](gateway-isolation.md), [tracing](request-tracing.md), [threads](gateway-threads.md), [HTTP server](http-server.md), [codecs](request-codecs.md), [result credits](result-credits.md), [starvation](starved-gateway.md), [CPU priority](relay-priority.md), [metadata calls](metadata-limits.md), [poll coalescing](poll-coalescing.md) |
| Links | [node structure](node-structure.md), [subsets](gateway-subsets.md), [links](node-links.md), [class path](node-class-path.md), [JVM options](jvm-options-at-high-rates.md) |
| Routing | [dispatch](dispatch.md), [shared slots](shared-slots.md), [hedging](hedging.md), [stalls](stall-recovery.md), [own pauses](pause-aware-clock.md), [slow replicas](slow-replicas.md), [each rule's gain](routing-heuristics.md), [sizing](reserve-sizing.md), [overload](overload-control.md), [ranks](overload-ranks.md), [locality](request-locality.md), [gateway pressure](gateway-pressure.md), [shedding beside idle CPUs](shedding-beside-idle-cpus.md) |
| Quotas | [aggregation](quota-aggregation.md), [partial loans](quota-partial-loans.md), [backlogs](quota-pause-backlog.md), [roles](quota-simplification.md), [hubs](gateway-hubs.md), [one owner](quota-owner.md), [tenants](tenant-shares.md), [usage](usage.md), [refusals in ledger-scale](ledger-scale-refusals.md) |
| Bad gateways | [recovery](gateway-recovery.md), [slow gateways](slow-gateway.md), [Java client](java-client-failover.md), [its start](java-client-start.md), [selection](gateway-selection.md), [proxy](proxy.md), [retry budget](retry-budget.md) |
| Workers | [CPU isolation](cpu-isolation.md), [footprint](model-process-footprint.md), [starts](start-permits.md), [surge CPU](surge-cpu.md), [fault stalls](fault-stalls.md), [preemption](preemption.md), [cancellation](cancellation.md), [memory](memory-limit.md), [executor](executor-interface.md), [impaired workers](impaired-workers.md), [spare process](spare-process.md), [a request's cost](request-cost.md), [priority aging](priority-aging.md), [shared processes](shared-processes.md), [ranks among workers](worker-ranks.md) |
| Runtimes | [ONNX](onnx-runtime.md), [programs](process-runtime.md), [real models](real-models.md), [parameters](program-parameters.md), [batching](batching.md), [threads](threads.md), [Python](python-runtime.md), [environments](environments.md), [pipelines](pipelines.md), [deploy](deploy-command.md), [Triton](triton-extensions.md), [the adapter's answers](python-adapter-answers.md), [Triton's settings](triton-settings.md) |
| Artifacts | [transfer](artifact-transfer.md), [pacing](transfer-pacing.md), [leaves](swarm-leaves.md), [swarm throughput](swarm-throughput.md), [huge pages](huge-pages.md), [cold loads](cold-load-gains.md), [images](artifact-image.md), [store replication](store-replication.md), [rerouting](fetch-rerouting.md), [tracker](tracker-index.md), [CPU time](transfer-cpu.md), [store connections](store-connections.md) |
| Placement | [prior art](prior-art.md), [packing](placement-packing.md), [demand](placement-demand.md), [long tail](placement-long-tail.md), [recovery](placement-recovery.md), [rollouts](placement-rollouts.md), [rollout records](rollout-records.md), [repacking](placement-repacking.md), [prefetching](prefetch.md), [load budget](load-budget.md), [structure](placement-structure.md), [reconciler](placement-reconciler.md), [committed rollouts](committed-rollouts.md), [cold starts](cold-starts.md), [whole versions](whole-versions.md) |
| Control plane | [lease](approval-lease.md), [controller recovery](controller-recovery.md), [admin safety](admin-safety.md), [admin latency](admin-latency.md), [policy distribution](policy-distribution.md), [worker directory](worker-directory.md), [leader failover](leader-failover.md), [witnesses](witness-recovery.md), [handover](leader-handover.md), [gateway replacement](gateway-replacement.md), [policy deltas](policy-deltas.md), [the leader's threads](leader-threads.md), [demand backoff](demand-backoff.md), [console](console.md), [Helm chart](helm-chart.md), [stored objects](stored-objects.md), [unknown fields](unknown-fields.md) |
| Checks | [simulator](simulator.md), [independent check](independent-check.md), [controller faults](controller-random-faults.md), [power loss](power-loss.md), [soak](soak.md), [zone outages](zone-outages.md), [zone event](zone-event.md), [unexplained failures](unexplained-failures.md), [weakened tests](weakened-tests.md), [test schedule](test-schedule.md), [catalog churn](catalog-churn-check.md), [tests on a busy machine](tests-on-a-busy-machine.md), [varying outcomes](varying-test-outcomes.md), [virtual clusters](virtual-clusters.md), [newcomers' trials](newcomer-trials.md), [checks of 0.5.0](release-0.5-checks.md) |
| Measurements | [harness](benchmark-harness.md), [withholding CPU time](withholding-cpu-time.md), [baseline](baseline.md), [HAProxy](haproxy-comparison.md), [real machines](real-machines.md), [release 0.2.1](release-0.2.1.md), [release 0.3.0](release-0.3.0.md), [dense runs of 0.3](dense-release-0.3.md), [dense runs of 80825f6](dense-release-0.3-final.md), [cost of the fixes](cost-of-fixes.md), [figures before 0.5.0](performance-before-0.5.md), [time at full size](time-at-full-size.md), [release 0.5.0](release-0.5.md), [goals for shortages](shortage-goals.md) |
