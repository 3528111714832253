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
calls is found before its deadlines pass. Time in which the caller's own thread did not run does not count. One late call
starts pings, which decide when calls are rare.

In virtual time (`SlownessDetectorTest`), 10 ms on top of 33 is found within a second with 2, 4 and 40 gateways, and the
slow one then gets under 1% of the calls. Among four equal gateways, 600,000 calls caused 0 avoidances with steady or
exponential latencies, 3 with log-normal ones and 11 with a slow mode of 10%; no share moved by more than 0.3 points. Real gateways are
less equal: the paced bursts of `benchmarks/proxy/run.py cost`, on a model without compute time, caused 150 avoidances in
187,000 calls, and 35 duplicates.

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

The pings of suspected gateways have a test, but their own gain was not measured.

`benchmarks/proxy/duplicates.json` has clients that also retry by themselves, at once after 80 ms or any refusal (one run). At
95% of the quota, no receipt was refused during a pause, a slowdown and a kill. At twice the quota, goodput stayed at the
quota, also beside a slow gateway. The proxy added 103 attempts to the clients' 74,538.

## What was wrong at first

- That run had a p99 of 113 ms three seconds into the pause. The silent connection had just been retired, and the idle one
  for large requests, which nobody had pinged, inherited the calls.
- A connection younger than 50 ms that got GOAWAY went into backoff, in which calls to a single gateway were refused.
- Giving Netty's builder a connection object makes it assume a server, which closes after 200 stream resets in 30 s. A
  gateway resets every large request that it refuses early, so under overload whole connections failed over.
