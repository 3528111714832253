# Quotas: explicit roles, for a target of one point

## The problem

The protocol of `quota-partial-loans.md` was tuned to stay within 0.1 points of a central bucket. It had four pressure levels,
separate rules for more than 8 gateways, for 20 ms and for 30 ms, an overload detector, 53 named constants, and a cycle of 8
classes whose state was a pair of nullable fields. The target is now 1 point. The bound must stay exact, and a model well
below its quota must not be refused when another gateway fails.

## Another protocol?

Taking tokens from peers' buckets, with no loans and no aggregator, would end the 0.93 s dependence on one gateway. It was
not built: a gateway with 95% of the traffic among 40 holds 6 ms of the rate, so it would need a round trip every few
milliseconds where the aggregator needs none, and every request would wait at 30 ms.

## What each old rule was worth

Each was switched off alone at 95806fc. Figures are from the 24 experiments of `modelpool simulate --quota-accuracy`, seed 1,
at round trips of 0.3, 3, 30 and 100 ms, and from the 106 quota and gateway tests of the simulator. The worst excess at 0.3 ms
was 0.08 points with every rule on.

| Rule | Without it | Now |
|---|---|---|
| Shortage at 1/8 and 1/16 of the bucket | One test at 0.12 points | Removed |
| Only large or distant pools keep their demand under high pressure | 0.17 points | All pools do |
| The level `DEPLETED` | A killed aggregator costs 98% instead of 50% for a second | Removed; the previous row covers it |
| Lenders keep headroom, not only their peak | No test failed, but see below | Kept, with a test |
| The overload detector | 41% of 70,000 attempts/s wait at 30 ms | Replaced by a flag in the reply |
| A hold of 10 s or 8 refill times | 0.86 points at rate 0.5 | One refill time |
| Backoff of the hold, from 10 ms to 10 s | 0.30 points | Removed |
| A request that crosses a returned loan is no shortage | Nothing | Removed |
| The arbiter | A resumed gateway refuses 9.8% instead of under 5% | Kept |
| Prefetching for steady traffic | 57% wait at the quota | Removed; kept shares cover it (0% wait) |
| A second threshold at 20 ms | 50% wait at the quota at 30 ms | Removed (0.1% wait) |
| The limit on a backlog | 9 tests fail | Kept |
| No aggregation while peers return | 1 test fails | Kept |
| No escalation while a lender has yet to answer | 10 of 150 seeds with stalls refuse | Kept |
| A longer request interval only in large pools | Nothing | One formula |
| Backoff while the aggregator's clients take every token | 457 to 3,178 messages/s | Backoff after any refusal |
| Twice the level while demand begins | 0.42 points | Removed |
| A lender keeps nothing once its burst has ended | Bursts at 30 ms: 2.6 to 11.8 points | Kept |
| An empty loan is left after 25 ms | No test failed | Kept, with a test: it saves the waiters |
| The aggregator's clients yield in an overload | Nothing | Removed |
| A closing aggregator answers its competitor | Two aggregators stay | Kept |

## The rewrite, and what it broke

`QuotaRole` has five states and their transitions. The aggregator's own requests no longer go through an account and a
borrower; they wait for its bucket. No class in the package refers to one above it.

| Step | Effect |
|---|---|
| First version: backoff only, no overload flag | Accuracy within 0.53 points, but 14.6% of 70,000 attempts/s waited at 3 ms, and 68% at 30 ms |
| A backoff of a quarter of the refill time instead of a sixteenth | 3.7% at 3 ms. Rejected for the next step |
| After a refusal, a lender refuses at once and prefetches | 0.0% and 0.2%. With 40 gateways at 109%, the refusal p99 stayed 7.4 ms: a lender whose request was granted waited again |
| The aggregator keeps that flag for all lenders during one backoff | 0.2 ms |

I had dropped the lenders' headroom because no test failed. Ten random gateway faults for each of 200 seeds showed that
this was wrong. Refusals at gateways without a fault, at a fifth of the quota:

| Version | 2 gateways, rate 100 | 4, rate 40 | 6, rate 100 | 8, rate 100 |
|---|---|---|---|---|
| 95806fc | 0 | 31 | 1 | 2 |
| Lenders keep only their peak | 19 | 269 | 13 | 94 |
| With headroom | 19 | 95 | 0 | 53 |
| No hold while the pool is degraded | 0 | 73 | 0 | 50 |
| A hold only after the whole bucket was short | 0 | 34 | 0 | 27 |
| Loans relax when the collection ends, not at the next tick | 0 | 21 | 0 | 2 |

There were 0.4 to 1 million decisions in each cell. Rate 40 has shares of 2.5 tokens, below the documented 4, and so has the last column,
which I first added to `QuotaFaultTest` by mistake. With shares of exactly 4 tokens (4 and 8 gateways, 100 seeds each), there are
11 refusals without the headroom and none with it; those cases are in the test. The hold only
after a whole shortage made loans flap at 83 to 90% of the quota (30 to 3,347 messages/s with 40 gateways); staying under
high pressure above two thirds of the quota brought that to 189.

## Result

| | 95806fc | Now |
|---|---|---|
| Worst excess at 0.3 ms; at 3 ms, points (now: seeds 1 to 4) | 0.08; 0.33 | 0.67; 0.81 |
| Worst excess at 30 ms, seed 1 | 5.25 | 3.83 |
| Messages/s at the quota; at twice the quota, 4 gateways | 405; 318 | 5; 34 |
| The same at twice the quota, 40 gateways | 1,633 | 2,582 |
| Whole loans after a burst | 10 s | `burst / rate`, 0.25 s by default |

Three tests had the old target in them, and now allow 0.9 points more. The messages are unchanged, apart from unused fields,
so gateways of both releases lend to each other.

## Overdrafts and duplicates

Cut off from one another, five gateways each admitted a critical model's whole quota, and the excess outranked other models
on shared slots. Such admissions are now marked as overdrawn, and run only on the model's exclusive slots. Ordinary debt is
not marked, since a lean reserve needs shared slots; debt beyond what the quota yields in one confirmation cycle is.

Refunding the token of a request whose body never arrives was rejected. The bucket refills while the token is out, is
emptied, and the refund then admits `burst` + 1.

## The remaining rules, one at a time

I changed 15 rules of the new code singly; 8 changes failed no test. Those were measured on eleven of the accuracy experiments at round trips of 5 and 100 ms,
and four of them also on 180 sequences of ten gateway faults.

| Rule | Without it | With it | Now |
|---|---|---|---|
| A gateway too distant to wait prefetches | 61 points with 40 gateways at 100 ms | 2.9 | `QuotaAccuracyTest` |
| A deficit that refills slowly is not noise | 0.88 points at rate 0.5 | 0.41 | `QuotaAccuracyTest` |
| Loans change in steps of a sixteenth | 84 messages/s at twice the quota | 26 | `QuotaAccuracyTest` |
| Token requests are spaced by the number of peers | 2,526 messages/s with 40 gateways | 1,918 | `QuotaAccuracyTest` |
| One sample of the round trip is bounded | A pause of 600 ms makes the estimate 75 ms, by calculation; no experiment changed | 2.5 ms | `QuotaRoleTest`; kept for hosts that stall |
| No hold while the pool is degraded | The same refusals; the later rows of the table above cover it | | Removed |
| A new aggregate starts with the local demand | 6 refusals in the fault sequences, all with shares of 2.5 tokens | 10 | Removed |

Two merges of thresholds failed. A backoff of `shortFraction` instead of `backoffFraction` cost 3.9 points with bursts at 30 ms, where the test allows 3.5. `minKeptTokens` in place of
`noiseTokens` cost 1.07 points at rate 40 and burst 10, beyond the target.
