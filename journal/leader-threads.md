# The leader's threads, and the cost of a round

## Problem

With 4,000 workers, one thread read 16,000 heartbeats a second, wrote 10,000, encrypted and parsed all messages, and planned. It was 70 to 90% busy.
Each round scanned all workers three times and all active models four times, and ordered at most 200 loads, so a surge of 3,600 needed 18 rounds.

## I/O

| Option | Verdict |
|---|---|
| Move the planner to a new thread | Not built. The sessions, the fence, the admin routes and the planner share their state without locks |
| **Move the links to a new thread, `LinkThread`** | Chosen. Nothing else changes its thread |
| Several link threads | Not built. One is half busy |

A heartbeat is queued without waking the event loop, and a round's timer runs behind the queue, so a round has seen every heartbeat that was read.
If the link thread itself stalls, the clock of the workers' silence stands still. The queue is limited to 16 MiB, after which the link thread blocks.

At first the event loop still sent the leader's heartbeats. In a failover on three CPUs, 1,403 workers then lost their new session, probably because that timer waited
behind thousands of hellos and reports; afterwards 746 did. The link thread now sends them while the event loop makes any progress. It stops for a stuck loop, which would not notice that it no longer leads.

## Rounds

| Cost | Now |
|---|---|
| The liveness of every worker | Workers are kept in the order of their last messages, and a round checks those that are overdue, disconnected or reported unreachable |
| The demand of every active model | A round visits the *dirty* models: those with a report, a recent change or a pending load. A pass visits at most 1,000 others in 200 ms |
| The sum over each model's gateways | A running sum; expired gateways leave from the head of a list |
| Counting all starting replicas for each search | The budget counts a machine when it first considers it |
| Models with thousands of replicas, of which one changes in every round | Planned every 2 to 8 rounds, unless they lack slots. So are the pool's totals |
| Standby replicas and prefetches | A tenth of the thread each, and a hundredth after a pass that found nothing |
| The summary for metrics, over all models | Over the active models and the few idle ones that it shows |
| 200 loads in a round | 1,000, from a sample that grows with the need |

These were measured together, not one by one. An idle model costs a round nothing, but passes over standby replicas and prefetches still visit it within their shares of the thread,
because their greedy allocation depends on all earlier models. A new leader's first round plans every model once, which takes 0.4 to 0.8 s for 50,000.

## Measurements

`benchmarks/scale/measure_leader.py`. The pool prefetches throughout, because it needs about 130,000 copies.

One pair on 32 idle cores. The earlier commit had the flawed gateways that are described below, which may overstate its surge.

| | 45486b7c | 07146377 | Goal |
|---|---|---|---|
| Event loop busy: steady; in the surge; afterwards | 70%; 77%; 70% | **36%; 39%; 31%** | 30% |
| Link thread busy | | 50% | |
| Half and nine tenths of a surge's 3,600 loads have reached their workers | 0.67; 1.02 s | 0.37; 0.48 s | 0.5 s |
| All workers connected after the leader's kill | 4.8 s | 1.8 s | 4 s |
| Entries of assignments in the 20 s after it | 2,886 | **3,691** | |
| A quota change on every worker | 1.6 s | 1.3 s | |
| Fetches per second | 1,456 | **597** | |

The event loop misses its goal. On three CPUs its profile had 30% in prefetches and standby replicas, 30% in messages, and 22% in the rules of the models that are due.
A pool that has finished prefetching was not measured.

The lower rate of fetches is not fully explained. One cause was found and fixed afterwards, without another run: a pass whose copies all waited for the budget counted as having
found nothing, and was followed by the long pause. The count also includes the fetches of standby loads, whose passes are now spaced.

All processes on three CPUs of a busy machine, with a flight recording, one run each. The synthetic nodes compete with the leader there, so only the CPU times mean much.

| | Event loop: steady; in the surge | Link thread | Workers connected after the leader's kill |
|---|---|---|---|
| Before | 71%; 76% | | 3,676 after 20 s |
| The link thread and standby links | 45%; 46% | 39% | All after 11.1 s |
| Also the rounds, without the spacing of large models | 35%; 41% | 37% | All after 11.1 s |
| All changes, with 15,000 further models of which 2,000 get a request a second | 35%; 39% | 35% | Not run |

In that last run, which had no recording, the surge got 2,798 loads, nine tenths of them within 1.15 s.

`benchmarks/placement/run.sh rounds 1 60 2 50000`, 400 workers and 50,000 further models of which 500 have traffic, one run each. Median and p99 of a round in ms:

| | Steady | Surge | A tenth of the workers killed |
|---|---|---|---|
| Before | 1.4; 15.1 | 1.3; 24.4 | 1.4; 13.5 |
| After | 1.0; 5.2 | 0.9; 5.3 | 0.9; 11.3 |

## A wrong measurement

The synthetic gateways shared a thread with their workers, and claimed 50 ms for each report. While that thread applied a surge's assignments, the reported rate
fell, and the leader ordered the remaining loads late. They now have their own thread and report the real interval.
