# The console and its history

## Problem

An operator could not see why a model was slow without a Prometheus server and a dashboard. The leader knew each model's request
counts of the last seconds, but no latency, no history and no worker's utilization. A view of 50,000 models and 4,000 workers also must not
take time from the planner's event loop.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Source of the figures | Two more fields in the demand reports, and one in every eighth heartbeat. No message is added | Scraping the gateways costs 4 kB per model and gateway. A separate report would repeat each model's name |
| Percentiles | Sparse histograms with 16 buckets per power of two, which add up exactly over gateways and time | A reservoir of 8 or 64 samples misses a p99. The gateway's 14 metric buckets jump from 100 to 180 ms |
| Thread | The loop passes the reports, which are immutable, to a thread `history` ten times a second | Passing each report wakes a thread 800 times a second. Passing them once a second lets them survive a collection |
| Storage | 60 steps of 5 s and 60 of a minute for every model with traffic, as varints in one array each | An hour in steps of 5 s is six times as large. Keeping only the busiest models would show a gap as if a model had been idle |
| After an election | The history starts again | Replicating it would put the traffic figures on the links between the controllers |
| Charts | uPlot as a WebJar, with plain modules and no build step | ECharts is a far larger library, and a framework would need Node.js in the build |
| Browser test | The DevTools protocol over a pipe | ChromeDriver needs a second package and a port |

The content security policy requires Trusted Types, so the browser refuses any assignment of a string to `innerHTML`. A later page
therefore cannot turn a name or a log line into markup by mistake.

## Measurements

One controller, 4,000 synthetic workers and two synthetic gateways shared two CPUs, which they saturated. The pool had 50,602 models, of
which 30,602 got 80,000 requests/s in all. The 50,000 catalog models had no digest, so the planner loaded none of them. This was a reduced
form of `benchmarks/scale/measure_leader.py`, whose three controllers and 40 gateways did not stay connected on two CPUs.

| CPU time of a thread, in three alternating periods of 10 s | No console | Ten consoles |
|---|---|---|
| The planner's event loop | 54.9, 54.8, 54.3% | 53.4, 48.0, 53.8% |
| `history` | 4.6, 4.4, 4.5% | 9.0, 8.7, 9.7% |

The consoles' share of the loop is below the noise, which the saturation makes large. Their slowest replies took 1.7 to 4.4 s, because large
queries are paced by their wall time. With one caller, the overview took 27 to 270 ms (16 kB), a search 130 to 1,090 ms, a model 13 to 63 ms
and all workers 39 to 120 ms (690 kB). The browser's longest task was 160 ms, for the map of 4,000 workers. Starting Chromium on the same two CPUs made the
workers lose their sessions, and the first page stayed empty for 9 s; it now says that it is loading.

In isolation, with all of 50,000 models active in every step for an hour, the history holds 139 MB, ends a step in 43 ms, and ranks all
models in 40 ms. Ranking unsorted names instead of the policy's sorted list gained nothing, and was dropped.

## What the screenshots showed

- A row said that 21.8 requests/s had no result, and its explanation said 5.8/s, because the planner's rate covers another period. The
  console now uses its own rate in both.
- One bar for busy and reserved slots looked as if the reserved slot were the busy one. There are now two.
- The default deadline of 10 s flattened the latency chart of a 2 ms model, so a distant limit no longer sets the scale.
- The planner calls every fallback a lack of capacity. The console first looks at the most frequent reason, so that `MODEL_FAILED` points
  to the logs.
