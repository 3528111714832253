# A newcomer's trial of the manual

A language model that had not seen the project played the reader. It used only the README, `docs/`, `examples/` and `--help`, and read
the code afterwards. This is one trial, and a model reads far faster than a person, so the times are mostly those of the commands. The eight
CPUs were shared with other work: they were 27% idle before the second attempt below, and 1% idle during it.

## Tasks

| Task | Time | Result |
|---|---|---|
| The README's commands | 54 s, including the build | They worked as written. |
| Train, deploy and call a scikit-learn pipeline (a scaler and a random forest) | About 80 s, including `measure` and `plan` | The first `deploy` failed with `No module named 'sklearn'`. After a restart with another `PATH`, the labels and probabilities of all 178 rows equalled the library's. |
| Protect it with a reserve | About 5 minutes | Two attempts failed, and the third worked with a longer deadline. |
| Diagnose a staged incident in the console | 13 s | Three pages were opened, and the first two sufficed. |

### The reserve

`measure` gave a mean service time of 32 ms and a p99 of 66 ms. Both plans below gave 4 slots and 6 replicas, on six workers with two slots each.
In each 40 s attempt, a standard model of 100 ms got 140 requests/s after 10 s, and a worker with a pinned replica was killed 12 to 15 s later.

| Attempt | Plan | Offered | Requests with a result |
|---|---|---|---|
| 1, during the rollout that the new `memory` had started | 60/s and 150 ms, from the profile | 40/s | 378 of 1,562 (24%) |
| 2, after the rollout | The same | 40/s | 1,304 of 1,614 (81%) |
| 3 | 25/s and 1 s, from a mean of 80 ms and a p99 of 400 ms | 18/s | 727 of 728; the other got `QUOTA_EXCEEDED` |

The first two attempts also failed before the surge. The live service time had a p99 of 250 to 300 ms, probably because the CPUs were busy.
The trial therefore does not show that the first plan holds on idle cores. In attempt 3, the worst p99 of any 5 s was 447 ms, and 56% of the
surging model's requests were refused.

### The incident

The Pool page showed that `duplicate-finder` got `QUOTA_EXCEEDED` for 12.4 of 20.2 requests/s, with 4.1 of 10 slots busy. The History page showed that
`admin` had lowered its quota from 200 to 8, 20 s before the search began. The remedy is `modelpool set quota duplicate-finder --rate 200`.

## Findings in the manual, and their fixes

| Finding | Fix |
|---|---|
| The README says that a file of one's own works, but a local worker uses the `python3` of the shell that ran `up`. | The README and the Python page say so. |
| A scikit-learn model's metadata lists an `FP32` input, and the model accepts `FP64`. | The Python page says so. |
| The sizing page did not say that each pinned replica needs its own worker, so the first `apply` was refused. | It does now, and the page on local clusters says how to add workers. |
| Copying the `memory` line of `plan` starts a rollout, and `PINNED` shows `6/6` meanwhile. | The sizing page says to wait for the rollout. |
| Nothing said what to check when a sized reserve misses its deadline. | The sizing page has a section on testing, and the runbook's `capacity` row names the case. |
| The walk-through planned for 50 requests/s and set a quota of 60, against the sizing page's rule. | It plans for 60, which gives the same reserve. |
| The default `burst` of 10 refused a critical request at 72% of the quota. | The quota page advises a larger one. |
| These terms had no definition where they appeared: *outcome*, *settled*, *notable*, *in service*, `DECLARED_STOPPED`, and a gateway that *drains*. | Each is defined or replaced. |
| Six sentences could not be followed: two in the quotas' table of faults, two in the inference page, the quota of an `--any-tenant` key, and the priority of a pipeline's call. | They are rewritten. |

## Left open

- `describe` reported `capacity: ... the demand needs 6.3 slots and its replicas can get 10.0`, which names no cause.
- Three requests of attempt 1 got `MODEL_FAILED` during the rollout, while `describe` showed `Last error: none`. The cause is unknown.
- The README's results use *floor* and *bound* without defining them, and the guarantees use *in service* and *proven* without a link.
- These passages are still hard to follow on a first reading: "Models without requests" in the rollouts page, the last two paragraphs of
  "Archives" in the runtimes page, the last two of the inference page's limits, and "Old disks that are unsafe" in the controllers page.
