# Packing: one cost per worker, not a solver

## Problem

The scenarios leave almost no slack. A worker has 3,072 MiB and three places.

| Scenario | What must hold | What breaks it |
|---|---|---|
| `month-end` | An invoice replica (2,048 MiB) on all 360 live workers; the goal is 95% of their shared slots | Three other pinned or busy replicas on one worker |
| `no-room` | An invoice replica (2,816 MiB) on all 240 workers without a receipt replica | Two busy small replicas (256 MiB) on such a worker; and each slot that a small model uses there, while 160 slots beside the receipts idle |
| `reload-storm` | 400 pinned invoice replicas, and room for 40 more receipt replicas on the survivors | Small models placed first |

Pinned replicas are never evicted, so a bad first placement is permanent.

## Options

1. **An optimizer over the whole pool** (integer program or min-cost flow). Rejected on paper: it must run every few tens of milliseconds at 4,000 workers,
   and its optimum jumps when an input moves a little, which is churn.
2. **First fit or least loaded.** Knows nothing of the model that arrives later.
3. **A cost per worker for one kind of replica, then take the cheapest k.** Chosen. One scan serves 360 loads.

The cost has terms an order of magnitude apart, so they act almost as a priority list (`CandidateScorer`). Two of them look ahead:
a penalty for taking the last room for the largest model, and a bonus for workers where that model cannot fit anyway.

Each term's own gain, from `benchmarks/placement/run.sh reactions` with the constant set to 0 (virtual time, 400 workers, three seeds):

| Variant | Invoice replicas in `no-room`, of 240 | Invoice slots in `month-end`, of 640 |
|---|---|---|
| All terms | 240, 240, 240 | 640 |
| No bonus | 239, 238, 237 | 640 |
| No bonus, no penalty | 239, 238, 237 | 640 |
| No bonus, no penalty, no spreading | 238, 238, 238 | 640 |

I expected much more from them. The term for slot contention already spreads replicas, and idle standby replicas yield anyway.
The penalty gained nothing by itself here; it stays for pools with more pinned replicas per worker, which I did not measure.
The bonus also keeps the small models' 30 busy slots off the invoice workers, which this table does not count.

Where scattered pinned replicas already block a large reserve, `Defragmenter` moves a few, each by loading its successor first.
It moves only smaller replicas, so two models cannot push each other around.

## What went wrong

- The first victim cost was about 170 for a busy invoice replica, below the 400 for bad packing. So a small model with one request could evict a busy
  2 GiB replica rather than take a free place. I found it while reading a `long-tail` run at scale 0.1, where invoice goodput stayed at 226 of 300/s
  (shared machine, so the figure has other causes too). A victim now costs 300 for each slot that its model would lack.
- Standby replicas evened themselves out: in the first dense run, 78 loads in 30 s of steady traffic moved replicas from a model with a surplus to models
  that already had a dozen. A standby load now displaces an equal only if its model has under half of its target.
- Standby rank was to follow measured load times. In a pool that is starting they mostly measure CPU contention, so rank follows memory instead.

## Cost of a round

`benchmarks/placement/run.sh rounds 10 MODELS PINNED`: 4,000 workers, wall time per round in ms, on a machine shared with other work, one run each.

| Version | Small models | Median, steady / surge | p99, surge | Longest at start / later |
|---|---|---|---|---|
| Every busy model's supply in every round; 40,000 evaluations a round; pinned replicas scan all workers | 600 pinned | 2.9 / 4.5 | 26 | 350 / 69 |
| Supply only after a change or every 250 ms; 20,000 evaluations; a sample of workers | 600 pinned | 0.2 / 0.6 | 16 | 198 / 92 |
| The same | 2,000 on demand | 1.1 / 0.9 | 5 | 160 / 52 |
| The same, at a load average of 490 | 2,000 pinned | 0.4 / 1.1 | 26 | 1,075 / 642 |
| The limit starts at 2,000 and rises (final; stopped before the rollout phase) | 600 pinned | 0.6 / 0.9 | 31 | 125 / 68 |
| The same | 2,000 on demand | 2.1 / 2.2 | 14 | 131 / 68 |

The longest round at start still exceeds the goal of 100 ms. I suspect the first one, which places 1,600 replicas in one search before the code is compiled.
The case of 2,000 pinned models was not measured again on a quiet machine. Models that find no room retry less often the more of them there are;
by arithmetic, 40 of them would otherwise use every round at this size.
