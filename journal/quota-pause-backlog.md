# Quotas: the backlog of a paused gateway

## The problem

The black-box check saw healthy gateways refuse models at a fifth of their quotas (findings 12 and 13 of `independent-check.md`):
for 0.8 s when a gateway failed within 10 s after another's pause, and singly just after a gateway resumed.

A gateway that resumes reads seconds of requests within a few hundred milliseconds. That is several times `burst`, so it emptied
the pool's bucket, as it would a central one, and started the 10 s hold of whole loans. c939ed0 prevented only the hold, and only
where the resumed gateway was the aggregator.

`GatewayFaultExperiment` reproduces both in virtual time: the check's traffic for 8 models, and ten faults for each seed (pause,
isolation or kill; 0.2 to 7 s long; 1 to 4 s apart), with a backlog that is read over up to 400 ms. In half of the seeds, a random
gateway is made the aggregator first. The table has the refusals at gateways without a fault, in 400 seeds.

| Gateways | Quota rate | Decisions | Before (f9d8cd8) | After |
|---|---|---|---|---|
| 3 | 100 | 3.4 million | 10,051 | 0 |
| 3 | 200 | 6.9 million | 20,143 | 0 |
| 6 | 100 | 4.0 million | 378 | 0 |
| 6 | 200 | 7.9 million | 1,846 | 0 |
| 8 | 100 | 4.1 million | 385 | 8 |
| 8 | 200 | 8.2 million | 334 | 0 |

Two and four gateways have none either. Without faults, the 24 accuracy experiments are equal or better at 0.3, 3, 30 and 100 ms (seeds 1 to 3).

## Options

| Option | Verdict |
|---|---|
| Serve the backlog from the gateway's own tokens only | Not built. A gateway cannot tell its backlog from new requests, so one that carries most of a model's traffic would be cut to 1/N for another second. After a pause of about 2 s its share is suspended, and it would have no tokens at all |
| Mark backlog requests in the messages to the aggregator | Not built. The aggregator already knows that a peer was silent |
| Answer the refused backlog with 503 | Not built. A proxy that retries would replay it on the other gateways |
| **Limit the resumed gateway to its demand before the pause, and start no long hold while the pool is degraded** | Chosen. The wire format is unchanged |

## Steps, each with its own effect

| Step | Refusals without it | With it |
|---|---|---|
| The limit on the backlog (3 gateways, both rates, 400 seeds, all other steps present) | 4,413 | 0 |
| No 10 s hold while degraded (the same). It also covers pauses under 1 s, which have no limit | 2,504 | 0 |
| The hold's backoff ends at 160 ms while degraded. One backlog had caused five shortages, and so a hold of 2.6 s (3 gateways, 200 seeds) | 23 | 0 |
| A gateway does not aggregate while its peers return one by one. It had taken one peer's whole share, and treated that as the whole quota (3 and 6 gateways, 200 seeds, refusals after the resumption; measured for pauses, later extended to partitions) | 39 | 0 |
| An aggregator reports an empty bucket only when it has all shares. Before, a requester refused for up to 100 ms although the others had tokens, also without a fault (8 gateways, rate 100, 400 seeds) | 59 | 42 |
| A lender that has lent nothing answers a new aggregator at once, instead of after its dead one's 0.93 s (the same) | 42 | 7 |

## What failed

- The least limit was first the whole own share. With two gateways, that left 50 refusals in 400 seeds, and half a share none.
  No least limit at all also gave none, but would refuse almost every request of a model that was idle before the pause.
- A lender that remembers a rival's request and answers it when its loan closes removed 2 of 42 refusals, and none after the last step. It was dropped.

## What remains

- With shares of 3 tokens, a lender that has lent a part keeps 2, and three requests in a row exceed that while its aggregator is
  dead: the 8 refusals above. It would have to borrow from a second aggregator while its first loan is outstanding.
- At 30% of the quota there was no refusal in 2,400 faults (3 and 6 gateways, rates 200 and 2,000). At rate 200, 5 of 1,200 faults had
  refusals at 40%, and 42 at 50%; at rate 2,000, none.
- A burst from clients, without a fault, still starts the hold. The accuracy for recurring bursts depends on it.
