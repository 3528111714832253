# Newcomers' trials of the manual

A language model that had not seen the project played the reader. It used only the README, `docs/`, `examples/` and `--help`, and read
the code afterwards. The sections up to "Left open" describe the first of two trials. A model reads far faster than a person, so the times are mostly those of the commands. The eight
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
- The README's results use *floor* and *bound* without defining them.

## The second trial

Another language model, also new to the project, followed the same rules on eight shared CPUs. It did not read the performance page.

| Task | Result |
|---|---|
| The README's commands, with another directory | They worked, in 97 s including the build. |
| Deploy two versions of a scikit-learn random forest | Both deployed at the first attempt. Through `tritonclient`, version 2 gave exactly the library's probabilities for all 178 rows. The answers of version 1 were not checked, because the training environment lacked `tritonclient`. |
| Protect it with a reserve | One attempt: 911 of 914 requests got a result, and 3 got `DEADLINE`. |
| Diagnose a staged incident in the console | 15 s and three pages, of which Pool and History sufficed. |
| The examples of the pages on tenants, the proxy, Python and pipelines | They worked, with the findings below. The proxy used other ports, the pipeline called stand-in models, and the environment was a virtual environment. The tenants' flood, `conda-pack` and `examples/receipt` were not run. |

For 40 requests/s, 500 ms, a failure share of 0.25 and a utilization of 0.85, `plan` gave 2 slots and 3 replicas, on four workers with two slots each.
The model got 30 requests/s for 30 s. After 6 s, a model of 100 ms got 120 requests/s, of which 76% were refused. After 15 s, a worker
with a pinned replica was killed. The three misses were in the 5 s around that kill, and the worst p99 of any 5 s was 399 ms.

In the incident, `tax-code` got `NO_CAPACITY` for 14 of 33 requests/s, because `admin` had set its `max_replicas` to 1 in revision 4, 20 s before
the search began. The remedy is to remove that key.

| Finding | Fix |
|---|---|
| The proxy's example gets 401 on a local cluster, where the undefined `$KEY` is empty. | The page defines it, and says when to leave the header out. |
| After the tenants' example, `modelpool infer` gets `UNAUTHENTICATED`, and the page did not name `--key-file`. | It does now, and defines `GATEWAY`, `request.json` and the empty tenant of `usage`. |
| A Python class that declares an `FP32` output returns `FP64` if its weights are `float64`. | The Python page says so. |
| The console's page did not list the problem `max_replicas`. | It does now. |
| The dispatch page implied that a critical model is limited to half of a gateway's requests only when the gateway is full. That limit always applies. | Corrected. |
| *Token* (tenants), `model_us` (pipelines), *permanent processes* and *leases* (runtimes), and *in service* and *proven* (guarantees) had no definition. | Each is defined, linked or replaced. |
| 38 sentences could not be followed: 5 each in the pages on tenants and runtimes, 4 each on rollouts and the proxy, 3 each on quotas and inference, and 14 in ten other pages. | 35 are rewritten, as are the four passages that the first trial had found hard. |

Three sentences remain hard: the proxy's pause for a slow gateway, the inference page's time limit for a body, and what
`prefetch.pending_bytes` counts in a pool of over 1,000 models.
