# Quotas: partial loans

## The problem

With whole-share loans (`quota-aggregation.md`), a share that was a quarter short moved to one aggregator, together with
all the others. Light Poisson traffic causes that. Two defects followed:

- When the aggregator died or paused, the model was refused everywhere for 0.9 s, at 22% of its quota in the independent
  check. The bound forbids using a lent share before the loan has expired.
- Every request of an aggregated model needed a token from the aggregator. In the 10x run, with 40 slow gateways, 22,000
  invoices a second were admitted of a quota of 55,000.

## Options

| Option | Verdict |
|---|---|
| Shorter loans | Not built. The outage shrinks but stays, and ordinary pauses lose buckets |
| Loans between any two gateways, without an aggregator | Not built. Bursts and small quotas still need one bucket (38 to 75 points of excess with ideal moving shares), so it adds a second protocol |
| The aggregator lends shares onward | Not built. Two loans in a chain double the time until a share can be reclaimed |
| **Loans of a part of a share, sized by each lender's demand** | Chosen |

No token is lost while all buckets are full, or while all are empty. So a lender keeps more than its demand when the
quota is ample, and less when it is depleted. Only between the two does it keep nothing.

- **Demand** is one number: a request count that decays with the time constant `burst / rate`. Its peak is the capacity
  of the smallest fraction of the quota that would have sufficed, for steady traffic and bursts alike.
- **The aggregator is the first gateway that runs short**, not the one that the model's name selects. A model whose
  clients use one gateway then needs no token messages, at any round trip.
- **The bound.** A lender stops using a part before it offers it, and uses it again only after a receipt, which the
  aggregator sends when the rest of its bucket covers the granted tokens.
- Tokens now last 250 ms instead of 150, to outlast two round trips of 100 ms. Loans last 650 ms instead of 750, so the
  time until a share is reclaimed is unchanged.
- The messages have new field numbers. During a rolling upgrade, old and new gateways do not borrow from each other. An
  old gateway raises its share 100 ms earlier than a new one's unspent tokens can expire; a mixed pool was not tested.

## Results

`modelpool simulate --quota-accuracy --round-trip R`, seed 1. Each cell is points refused beyond one central bucket,
and messages per second. Old is 54bf53e with the same traffic; new is 8ee6b4b.

| Traffic | 0.3 ms, old | 0.3 ms, new | 3 ms, old | 3 ms, new | 30 ms, old | 30 ms, new | 100 ms, old | 100 ms, new |
|---|---|---|---|---|---|---|---|---|
| at the quota | 0.00; 995 | 0.00; 55 | 0.00; 1,067 | 0.00; 241 | 23.81; 153 | 0.00; 20 | 66.81; 56 | 0.06; 15 |
| 95%, one gateway | 0.00; 396 | 0.00; 1 | 0.00; 393 | 0.00; 1 | 34.37; 55 | 0.00; 1 | 94.40; 20 | 0.24; 0 |
| twice the quota, skewed | 0.02; 2,997 | 0.01; 319 | 0.03; 1,892 | 0.10; 146 | 0.04; 174 | 0.06; 124 | 35.45; 59 | 0.14; 63 |
| 70,000 attempts/s | 0.00; 3,447 | 0.00; 727 | 0.00; 2,000 | 0.00; 224 | 0.01; 200 | 0.00; 123 | 0.02; 60 | 0.00; 62 |
| on and off, 0.4 s period | 0.01; 2,213 | 0.01; 1,424 | 0.02; 821 | 0.00; 774 | 34.07; 110 | 4.94; 155 | 86.37; 42 | 7.20; 112 |
| bursts of 200 | 0.03; 10 | 0.01; 6 | 0.28; 9 | 0.13; 6 | 2.58; 9 | 11.75; 26 | 61.27; 8 | 45.26; 24 |
| burst 10, rate 40 | 0.00; 91 | 0.00; 39 | 0.01; 89 | 0.03; 39 | 12.85; 70 | 0.17; 37 | 85.42; 38 | 38.01; 13 |
| 40 gateways, 109% | 0.04; 109,469 | 0.08; 1,142 | 0.02; 24,298 | 0.08; 1,180 | 26.49; 2,095 | 0.15; 1,485 | 82.73; 763 | 0.10; 815 |
| 40 gateways, 90%, skewed | 0.00; 16,447 | 0.00; 198 | 0.00; 12,376 | 0.00; 206 | 38.46; 2,213 | 0.02; 362 | 91.49; 920 | 0.52; 450 |
| 40 gateways, 50%, burst 400 | 0.00; 2,319 | 0.00; 64 | 0.00; 2,274 | 0.00; 59 | 18.96; 1,672 | 0.00; 74 | 95.33; 762 | 0.01; 93 |
| 40 gateways, 90%, burst 400 | 0.00; 4,176 | 0.00; 3,610 | 0.00; 4,017 | 0.00; 3,461 | 34.49; 2,167 | 0.01; 1,709 | 93.95; 886 | 3.35; 380 |
| 40 gateways, 20% on one | 0.00; 421 | 0.00; 5 | 0.00; 312 | 0.00; 9 | 40.59; 58 | 0.00; 5 | 92.95; 26 | 0.17; 7 |
| critical, 40 gateways, 83% | 0.00; 33,357 | 0.00; 99 | 0.00; 24,570 | 0.00; 98 | 0.00; 2,597 | 0.00; 99 | 0.00; 54 | 0.00; 249 |

At 0.3 ms all 24 experiments are within 0.1 points for seeds 1 to 8. The 600 models of `QuotaLoanTest` (40 gateways,
10,400 requests/s) lost 0, 0 and 0.08 points at 3, 30 and 100 ms, with 380, 2,050 and 400 messages a second.

## Steps, each with its own effect

| Step | Effect |
|---|---|
| Partial loans and the new election, with three levels | 95% on one gateway at 100 ms: 94.4 to 0.39 points. But a critical model at 83% still cost 31,000 messages/s on 40 gateways |
| A level that keeps the peak without headroom; in large pools, lenders keep their demand and ask less often | 31,000 to 186 messages/s; 40 gateways at 109%: 15,500 to 1,750, but 0.09 to 0.34 points |
| Twice the level is kept while demand has just begun | 0.43 to 0.08 points at 109% |
| Each waiting request has its own timeout, and one that was sent while a share returned is not a shortage | 40 gateways at 50% and 30 ms: 15.9 to 0.006 points |
| The first shortage asks for spare capacity only, and 30 ms is the limit for waiting | The simulator's light traffic at 40 ms: from 3 violations in 3,000 seeds to 0 in 10,000 |
| It also asks for only half of each share | `CoordinationTest` failed before: the aggregator paused right after a collection, and idle gateways had kept two tokens |
| A lender in overload keeps nothing if its share is under 8 tokens, or its traffic is bursty | Rate 0.5: 0.65 to 0.00 points. Two gateways, seed 5: 0.25 to under 0.1 |

## On real processes

`benchmarks/coordination/quota-accuracy.json` with seeds 1 to 3, as in `quota-aggregation.md`, on a machine with 19 to 26
of 32 cores busy. It led to three defects. Each now has a test in
`QuotaLoanTest` or `QuotaAccuracyTest`.

| Defect | Before | After |
|---|---|---|
| Lenders overflowed until the aggregator was a quarter short, so a surge lacked about 25 tokens. A small pool now reacts at an eighth, and at a sixteenth near the quota | Skewed model: 0.19, 0.09, 0.08 points. In virtual time, 0.05 to 0.12 | With the next fix 0.03, 0.00, 0.04; 0.01 to 0.08 |
| A new offer discarded the tokens in the receipt for an earlier reduction | Twice the quota at 3 ms: 0.10 points | 0.02 |
| Of two rival aggregators, the one that closed elected itself again before the other's next request, and waited 40 ms for each collection. It was first taken for a delayed TCP acknowledgement; the metrics showed five aggregators for four models | The storm's refusal p99 was 17 to 61 ms in 6 of 8 runs | 1.9, 4.4 and 2.2 ms |

## Wrong guesses

The loss at 109% was first blamed on tokens in escrow, and then on lenders that lent while their own buckets drained.
Keeping half of the deficit as well changed nothing there, and cost a critical model 0.4 points at 100 ms. A trace of all
tokens showed that the whole loss arose in the first 0.6 s: the demand level lagged, so lenders lent a rate that they
needed, and it overflowed at the aggregator.

## What remains

- Near the quota, and for 10 s after the bucket was half empty, lenders keep nothing. An aggregator's failure then still
  costs 0.93 s. An exact quota for bursts needs the tokens in one bucket, and the bound forbids a second copy.
- A surge from far below the quota loses about 7% of `burst`: 0.08 points at one surge in 40 s, and more at a higher frequency.
- 40 gateways at 90% of a quota with shares of 10 tokens still cost 3,600 messages a second.
- Bursts of 200 at 30 ms got worse, from 2.6 to 11.8 points: a distant gateway keeps a share for a burst that is over (fixed; see the last section).

## Two gateway faults within ten seconds

The black-box check at 8661dc6 (seed 23) saw 33 requests of two models at a fifth of their quotas refused for 0.9 s, when a gateway was
killed 1.2 s after another had restarted. I suspected the restarted gateway's empty share, but 24 such cases in virtual time refused
nothing; `QuotaLoanTest` keeps five. The history shows that the killed gateway had resumed from a pause of 4.5 s only 9.3 s earlier, and that
its backlog, more than one `burst` of each model, had been partly refused. That starts the 10 s in which whole shares stay lent.
A backlog that arrives in one instant does not reproduce it in virtual time. One that is read over 180 ms, as from real sockets, does: 35% of the
requests in the 3 s after the kill were refused.

The 10 s keep recurring bursts within 0.1 points of a central bucket, but a backlog does not recur. So an aggregator no longer starts them in the
second after its own pause, and that test refuses nothing. The resumed gateway is the first to run short, and so normally the aggregator. If
another one already is, the hold still starts. `quota-pause-backlog.md` replaced this rule.

## Bursts at 30 ms

A distant lender keeps its demand level, which decays over `burst / rate`. After a burst of 200 it therefore kept its whole share for
about 0.3 s, and the next burst, at another gateway, lacked those tokens. It now keeps nothing once the time since its last request is
ten mean intervals of the rate that the level implies. Points beyond one central bucket, mean of seeds 1 to 10:

| Traffic | 22 ms, before | 22 ms, after | 30 ms, before | 30 ms, after |
|---|---|---|---|---|
| bursts of 200 | 10.55 | 1.69 | 10.75 | 2.34 |
| on and off, 0.4 s period | 5.20 | 5.10 | 5.03 | 5.35 |
| two gateways | 0.90 | 0.93 | 1.32 | 1.38 |

The other 21 experiments are unchanged at 30 ms, and all 24 at 0.3, 3 and 100 ms (seeds 1 to 3). The first version also applied
above 30 ms, where requests cannot wait: on and off went from 7.1 to 9.8 points at 100 ms, and bursts from 28.8 to 32.4 at 40 ms.
Large pools are left out as a precaution: a gap of 7 ms in real traffic would change a loan there, and it gained no accuracy.

## Short stalls while loans change

`CoordinationTest` failed once on a busy machine: a model at 15% of its burst was refused after its aggregator paused. I first suspected the
preceding test, which had paused the same gateway for 4 s. In virtual time that changed nothing, but random stalls of 30 ms did reproduce it. Each
of three defects made the lenders give up their whole shares. Seeds with a refusal, of 1,800 (requests every 2, 4 and 8 ms):

| Change, cumulative | Stalls up to 60 ms | Up to 150 ms |
|---|---|---|
| None | 28 | 117 |
| A lender waits a second tick for the receipt of a reduction. After a stall the first tick came at once, and its new offer discarded the 40 tokens in that receipt | 0 | 81 |
| A shortage does not raise the pressure while a lender has yet to answer; the bucket of 110 in 150 looked a quarter short | 0 | 15 |
| Nor does the utilization, which took a silent lender's share for demand. A repeated request no longer ends the wait for a receipt | 0 | 1 |
| Instead of any waiting, the aggregator ignores a reduction from an earlier round (chosen) | 0 | 0 |

Waiting by time instead of ticks still lost tokens when both gateways stalled (4 seeds at 150 ms). Ignoring the reduction needs no timer, and removed the
lender's deferred answer. With stalls of up to 250 ms one seed remains; near 400 ms a lender counts as failed. The wait for a lender ends after 400 ms, because one that lends to a rival never answers (finding 24 in
`independent-check.md`). `QuotaStallTest` fails in all six cases without the change. Accuracy (seeds 1 to 3) moved by at most 0.02 points at 0.3 and 3 ms, and by at most 0.09 in either direction at 30 and 100 ms.
