# Prefetching: move the surge's bytes to the quiet weeks

## Problem

On 100 machines, release 0.2.1 needed 48 s to reach 90% of the invoice bound, because every new replica first fetched 2 GiB.
No transfer scheme beats size / link rate. But the quota says in advance how many workers a surge can use.

## Design

A model needs `max(reserve.replicas, replicas for its quota) + reserve.replicas / 2` copies, on workers where it fits beside the pinned replicas.
The quota's replicas follow from the measured service time, so a model that has never loaded gets one copy.

| Question | Choice | Rejected, on paper |
|---|---|---|
| Order | Every model's first copy and its reserve's replacements; then the surges. In both, critical models and then the largest | One order by size: the first large model would fill small caches before any other had a copy |
| Which workers | Those that a load would choose, by the same costs, and then the emptiest cache. A load pays 35 for a missing copy | A hash ranking: it ignores where the model fits |
| Cache size | The leader counts what its goals need on each worker; the worker's cache stays least-recently-used | Telling workers what to drop: a second protocol, for a case that converges by itself |
| "Quiet" | For each machine: the [load budget](load-budget.md)'s lowest rank, on workers that fetch nothing else | For the pool: one with on-demand loads is never quiet |

Without the cost of a missing copy, 7 of a scale-out's loads went to workers without one (`PrefetchTest`).

## On 100 two-core machines, with TLS

`modelpool host`, `burn`, real sizes, two four-core gateways, pauses for partitions; one run each, seed 1. The VMs differ by up to 2x. With all of them sending and
receiving at once, one TCP stream carried 53 to 198 MB/s (median 143). The column for 0.2.1 is from other VMs, without TLS, at about 90 MB/s.

| | Goal | 0.2.1 | `month-end` | `month-end-empty-disks` |
|---|---|---|---|---|
| 90% of the invoice bound | 10 s; from empty disks about 25 s | 48 s | **18 s** | **Not within 75 s** (1,132 of 1,375/s after 70 s) |
| Invoices refused within their quota until then | 10,000 | 43,000 | **13,509** | 64,420 |
| Receipt p99 in the surge's first 15 s, above that before it | 8 ms | 18 ms | **9.3 ms** (53.9, 44.6) | 15.4 ms (59.6, 44.2) |
| Receipt reserve whole again | 5 s | 7 s | **8.5 s** | 10.9 s |
| Invoice reserve's rate, in its worst period | 95% | 73% | 160% | **94%** |
| Receipt p99 of the run; late receipts | | 57 ms | 47.0 ms; 1 of 60,025 | 52.9 ms; none |
| Small models' p99 | | 179 ms | 64 ms | 164 ms |
| Prefetched beforehand | | | 225 GiB in 391 s | 29 GiB in 73 s (other models only) |

P1 to P6 held in both. The empty-disk run used 1ca5113. The other had the later change that gives a replica's image its file's page cache.

- **With prefetching, what remains is the load from disk.** The surge fetched nothing. Its replicas became ready from about 10 to 17 s after it began, of which 3 s is the model's own;
  the rest is verifying and copying 2 GiB beside busy slots. Without the change of the image, a rehearsal on ten workers needed 28 s. Why the reserve took 8.5 s was not traced;
  its replacements share their CPUs with those loads.
- **From empty disks it is slower than 0.2.1.** The 2 GiB fetches took up to 75 s, with a median near 48 s, where the median link allows 15 s. Every worker with a reserve is now spared as a source,
  so few upload; TLS and a copy after the fetch come on top. These causes were not separated.
- A 2 GiB prefetch took 102 to 332 s (median about 150). It ran before the traffic began, so its effect on latency was not measured.

## The cost of planning

The first version planned all models in one round. At 4,000 workers and 600 models, rounds took up to 1.3 s of CPU time, mostly in scans of full caches. A pass now visits 5,000 workers or copies in each round,
and skips sizes for which no cache has room. `benchmarks/placement/run.sh rounds 10 600 2` then had a longest round of 29 to 117 ms, and 185 ms at the start, on a machine at a load average above 40 (one run).
