# Choosing gateways at the caller

The Java client followed each gateway's own verdict ([slow-gateway.md](slow-gateway.md)). That took 4 s, and saw only a
starved event loop. The client and the proxy now time the gateways themselves, in `client.routing`. The gateway's detector
stays unchanged, because a load balancer has nothing else.

## Telling a slow gateway from a slow model

Only the last option was built; the others were rejected on paper.

| Option | Why not, or why |
|---|---|
| Least in flight, or weights by mean latency | Still sends a gateway that is 60% slower a sixth of the calls; a p99 needs under 1% |
| Pings alone | Miss everything behind the gateway's I/O thread |
| A moving average against the median of the gateways | Needs a threshold for each latency distribution. Queued invoices would cross a fixed one all the time |
| Each latency against the model's median | A model with a slow mode of 10% condemns every gateway |
| **Each latency against the last one of that model at another gateway, summed (CUSUM)** | Between equal gateways the difference is symmetric whatever the distribution, also when the whole pool slows down |

The unit of a difference is the jitter between successive calls at the *reference* gateway; the jitter over all gateways
would grow with the very delay that it has to show. An overdue call counts at once, so a gateway that answers pings but no
calls is found before its deadlines pass. Time in which the caller's own thread did not run does not count. An attempt that
others overtake, at a gateway that returns nothing, counts again whenever its age doubles.

In virtual time (`SlownessDetectorTest`), 10 ms on top of 33 is found within a second with 2, 4 and 40 gateways, and the
slow one then gets under 1% of the calls. Among four equal gateways, 600,000 calls caused 0 avoidances with steady or
exponential latencies, 3 with log-normal ones and 11 with a slow mode of 10%; no share moved by more than 0.3 points. Real gateways are
less equal: the paced bursts of `benchmarks/proxy/run.py cost`, on a model without compute time, caused 150 avoidances in
187,000 calls, and 35 duplicates.

## Forty gateways on a real network

In virtual time, ten seeds: 31 ms of service, two hops of 2 to 7 ms, and 1% of the calls delayed by up to 40 ms. One gateway
turns slow for 60 s. The p99 is 48 ms without it, and no healthy gateway lost a measurable share. Each cell has the slow
gateway's share of the calls (2.5% if nothing is done) and the p99 in ms.

| Calls/s at the caller | +15 ms | +40 ms | +40 ms on a fifth of its calls |
|---|---|---|---|
| 3,000 | 0.03%, 48 | 0.03%, 48 | 0.19%, 48 |
| 300, avoided for 2 s at first | 0.24%, 51 | 0.08%, 49 | 1.57%, 54 |
| 300, avoided for 50 calls | 0.18%, 50 | 0.06%, 48 | 0.91%, 51 |
| 30, avoided for 2 s at first | 2.21%, 58 | 0.81%, 69 | 2.46%, 59 |
| 30, avoided for 50 calls | 1.14%, 56 | 0.52%, 57 | 2.35%, 58 |

So an avoidance now lasts for at least 50 of the calls that the gateway would have got. A gateway that delays only a tenth
of its calls is hardly ever found.

Pings as a second kind of evidence were deleted (34a3302 has them). They never showed a gain, they see only a gateway's I/O
thread, and every caller sent 33 of them per second to the gateway that was already slow.

A connection was also pinged after every 10 ms of silence. With few calls to each gateway, that is two pings per receipt, and
about 14 for a call of 200 ms. It is now pinged only once a reply was to be expected, by the number of its calls and their
usual latency, or when one is later than usual. Without that last condition, a reply to another call restarted the wait, which
could delay a hedge by a whole service time.

## Returning to a gateway

An avoided gateway got its full share again after the pause, which cost every call in flight if it was still slow. So the pause doubled,
up to 16 s for a busy caller and 120 s for a quiet one, and a zone's calls stayed away for that long after its only gateway had recovered.

Now the pause ends in a trial of one call at a time. About 13 fast calls clear the gateway, and one very slow call begins the next pause,
which stays at 2 s. Only a relapse after a passed trial doubles it. A constant trickle of calls was rejected on paper: at under 1% of 100
calls/s, it needs 20 s for the same evidence.

The first version never lengthened the pause after a failed trial. At 30 calls/s and 40 gateways, the slow one then got 0.54% of the calls,
above the test's 0.5%. The pause now grows until it covers 50 of the gateway's calls, as before.

In virtual time, a gateway that was slow for a minute has its share again within 4 s; the test allowed 16 s before. On real processes, the
kill and restart of a zone's only gateway made about 6 s of that zone's bytes cross, and 11 s before (one run each, at 50 calls/s).

## A gateway that answers, but cannot serve

A gateway that is cut off from its workers answers pings, so callers passed its failures on: receipts for 0.5 s, other models for
up to 4 s. A resumed one refused requests within their quota.

| Option | Why not, or why |
|---|---|
| `POLICY_STALE` for every model, as for critical ones | When most workers die, every gateway lacks links. Each refusal would lose its reason and be sent to four gateways |
| Retry any refusal elsewhere while other gateways give results | A model at 110% of its quota looks the same, so a real overload would be multiplied |
| Hedge every overdue call | With many callers, each has few calls and cannot tell a slow request from a bad gateway |
| **Keep the reason, and add that the gateway is degraded** | Callers move only to a gateway that is not, so a fault of the whole pool adds no attempts |

A gateway is degraded while it is impaired ([gateway-recovery.md](gateway-recovery.md)), hears no peer, or has found two
different workers silent without a message from any in between. The last takes one request: under 90 ms in the simulator. A
failure at the deadline comes too late, so a caller with an overdue call asks the gateway for its directory, which has the same
flag. A gateway that was disconnected at a poll, or silent for 250 ms, counts as degraded until it has answered one.

One run of `benchmarks/promises/deployed.py --seed 3`, with two isolations and two pauses of a gateway: all 3,932 critical
requests through the proxy had a result, where the same seed had lost 7. No other model got `MODEL_LOADING` or `POLICY_STALE`.
Three bulk requests missed their deadline in the isolations, three in the pauses and two after a kill. That model is over its
quota, so duplicates find no spare token; the last two replies say so.

The first version avoided any number of degraded gateways. After an outage of the caller's own network, the first of 40 to
answer a poll would have got every call. The flag is now ignored unless a third of the gateways lack it.

## Duplicates

A call is hedged only when its gateway is to blame, by silence or by the sum above; a request that is slow by itself would
be slow elsewhere too. The wait is an eighth of its timeout, so a pause of 50 ms repeats receipts and no invoices.
`modelpool-duplicate` marks the attempt, and the gateway admits it only from spare quota.

750 receipts/s against a quota of 770 for 26 s, while one gateway of four is stopped for 50 of every 100 ms. At 6206a99, with
temporary switches, on 12 CPUs of a busy machine; the first two rows alternated.

| | p99, ms | Duplicates of 19,400 calls | Refused for quota |
|---|---|---|---|
| As built | 35.4, 36.0 | 10, 12 | 0, 0 |
| Hedges on silence, but no avoidance | 79.7, 79.0 | 2,329, 2,376 | 27, 26 |
| The same, with unmarked duplicates | Infinite | 2,349 | 1,648 |

`benchmarks/proxy/duplicates.json` has clients that also retry by themselves, at once after 80 ms or any refusal (one run). At
95% of the quota, no receipt was refused during a pause, a slowdown and a kill. At twice the quota, goodput stayed at the
quota, also beside a slow gateway. The proxy added 103 attempts to the clients' 74,538.

## What was wrong at first

- That run had a p99 of 113 ms three seconds into the pause. The silent connection had just been retired, and the idle one
  for large requests, which nobody had pinged, inherited the calls.
- Of two gateways, a burst could make the healthy one look slow just as the other stopped answering calls. The overdue
  calls then had no reference, counted only once, and waited for their deadlines: 1 of 18 runs of that test on busy CPUs.
- A connection younger than 50 ms that got GOAWAY went into backoff, in which calls to a single gateway were refused.
- Giving Netty's builder a connection object makes it assume a server, which closes after 200 stream resets in 30 s. A
  gateway resets every large request that it refuses early, so under overload whole connections failed over.
