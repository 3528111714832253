# Judging workers by their work

## The problem

A model-run black-box test dropped all packets above 1,400 bytes to and from one zone's workers. Their heartbeats are smaller,
so they kept their pinned replicas. Every request for those models failed for as long as the fault lasted, and `status` said
"settled". The gateways knew: they ejected the replicas, closed the links after 2 s, and dialed again. But the leader only
logged ejections, and a link was never missing for long enough to count.

## Options

The first two were rejected by reasoning, and not built.

| Option | Verdict |
|---|---|
| Count ejections | A bad gateway, a failing model and an overload cause as many. A gateway with traffic for one model cannot tell its own fault from the worker's. An empty worker causes none, so it would return by a timer and fail real requests again |
| Report the share of unanswered attempts for each worker | It ignores bad models, but has the other faults. Routing also avoids a bad worker, which removes the evidence |
| **An ejection starts probes from every gateway, of the suspect and of a sample of the pool** | Chosen. It works without traffic, gives a control group, shows when the worker works again, and costs nothing in a healthy pool |

A probe has 2 KiB in each direction, because small ones pass a path that loses only large packets. It counts as stalled only
while its link delivers nothing else, or a worker whose link is full of its own results would lose its replicas to the next one
that they fill. The limit of 100 ms is fixed: the measured round trip follows a gray worker's delays, and would hide them.

## The thresholds

- The score of 1.75 s lets a load of 3 s end within 10 s of the fault, also if the worker stalls for only half of the time.
- A pause that stops the heartbeats too adds at most 1.25 s, because the rules for lost workers handle it, and the worker is
  sound afterwards. The second within about 10 s impairs the worker, which is what catches flapping.
- The sample has nine workers, taken evenly from the workers in the order of their zones. A random sample of that size would
  have a majority in one of three zones once in seven times.

## What failed

- The first version took the median over all gateways, and a separate test of whether the sample worked. With a zone whose links
  flapped every second, it needed 14 to 15 s, during which the leader changed too. Two causes were found by reading: a gateway inside the zone vouched for its workers, and
  a link that was closed for its stall stopped counting. Now a gateway counts only if most of the sample works for it, which
  replaced the separate test, and a closed link stays stalled. Together they brought that to 7 to 9 s; neither was measured alone.
- An overdue load was first treated like a replica on a draining worker. A test with loads of 10 s then took 16.9 s. Now an overdue replica keeps loading beside its successor, and a load without peers is overdue only while it
  fetches.

## Measurements

Real processes in network namespaces, on four CPUs; one run each.

With large packets lost in one zone (nine workers, nine models with one replica, loads of 2 s), the three workers were impaired
after 2.6 s, and the replacements were ready after 4.7 s. 43 requests failed in the first 5 s, and none of 2,128 afterwards.

A pool of 15 workers, 3 gateways and 3 controllers in three zones got 100 critical, 50 bulk and 24 standard requests/s, the last
for six models with one replica each. Each fault lasted 22 s. The table has the requests without a timely result, of about
1,700 in the first 10 s and about 2,100 in the rest. The rows marked * are from the first version. A later fault on the zone can
find it empty of single replicas, and then proves less.

| Fault | On | Impaired after | First 10 s | Then |
|---|---|---|---|---|
| Large packets lost; 20% loss; flapping; throttling; a one-way cut * | One gateway | Not recorded; callers fail over | 0 | 0 |
| Large packets lost * | A zone | Not recorded | 38 | 0 |
| 20% loss * | A zone | Not recorded | 0 | 1 |
| 5% loss * | A zone | Never | 0 | 0 |
| Flapping, 1 s | A zone | 7 to 9 s | 18 | 0 |
| Stopped for 400 of each 500 ms * | A zone | 6 to 9 s | 0 | 0 |
| Stopped for 100 of each 125 ms | A zone; one worker | Never | 0 | 0 |
| Stopped for 1 s of each 1.25 s | One worker | 2.9 s | 0 | 0 |
| Large packets lost | One worker | 2.2 s | 0 | 0 |
| 20% loss * | One worker | 3.9 s | 4 | 0 |
| 10% loss | One worker | Never | 1 | 0 |
| Flapping, 0.3 s | One worker | 5.3 s | 0 | 0 |
| Flapping, 4 s | One worker | 9.2 s; lost after 2.3 s | 12 | 0 |
| 100 kbit/s | One worker | 4.7 s | 14 | 0 |
| A one-way cut | One worker | Lost after 2.7 s | 36 | 0 |

With 3,600 requests/s offered and 16 busy processes on the same four CPUs, most admitted requests were late for 20 s, and no
worker was impaired.

### Every kind of fault on every kind of node

The same pool, with 100 critical requests/s, got eight kinds of fault on one worker, one gateway, the leader and a zone: lost large packets,
20% loss, a cut of either direction, a cut from one role, flapping, throttling, and a link of 100 or 200 kbit/s. A fault on a zone took the
one with the most single replicas. The first 24 ran on 9a557c62, and the other 8 and three repetitions on 7051e09d, one run each, on four CPUs that
other runs kept 55 to 100% busy.

From 10 s to 22 s after its start, each fault saw about 2,150 requests. 33 runs missed none. Two missed one request each: large packets lost at
a gateway (none in its repetition), and the slow link to a zone. That is 2% of one small model's 40 to 50 requests in the window, so these
runs are too short to show 99% for each model. In the first 10 s, faults on a zone cost up to 45 requests. The first fault of each pool cost 26 to 248,
but began 6 s after the load, on nodes that had not warmed up.

Those two faults were repeated at f7cea8d0 for 160 s each, so that each small model had about 600 requests from the tenth second on.

| Fault | Missed in the first 10 s | Missed in the next 150 s |
|---|---|---|
| Large packets lost at a gateway | 0 | 0 of 22,701 |
| 200 kbit/s to a zone | 14 | 1 in the first 100 s. Then a benchmark of a higher priority took the same CPUs, and about 670 missed |
| The same again, without that benchmark | 8 | 0 of 22,701 |

## A new leader

It saw the impaired workers as empty and healthy, and moved pinned replicas back to even out the zones. The leader's list of probes now marks
the impaired workers, and gateways repeat that mark in their reports for 15 s, so the successor adopts the verdicts as the workers connect.
Storing them in the log would have needed a commit for each verdict, for advice that is valid for seconds. The probation starts again.

## Replicas without a successor

An impaired worker's elastic replica was evicted even if no other worker had room. In a simulation of `month-end-zones` with 40 workers, a zone
that stalled for a quarter of the time went from 14 invoice replicas to 6. With another zone then cut off, invoices had 59% of their bound
10 s later. The replica now stays while its model lacks slots, and needs no load when its worker returns: 99.5% with the same seed.

## What is left

- A worker that answers in time but computes slowly is only [avoided by routing](slow-replicas.md). It cannot be told from one
  that is overloaded, where a move would add load. Its models still get their results: in the simulator, with one or three replicas and a worker
  10 or 50 times slower, none was missed from 10 s on. Its part of a reserve stays slow, though.
- A failing replica that gets no traffic is not noticed, and one without a working sibling is taken for a failing model.
