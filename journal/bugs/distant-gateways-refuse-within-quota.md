# Distant gateways refuse more than one central bucket

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, bursts of 200 at a round trip of 30 ms lose 2.6 points. At 0.3 ms, 7 of the 24
experiments lose 0.16 to 0.59 points, where 0.2.1 stayed within 0.1.

**Cause:** Tokens are in another bucket or in escrow, and a request waits at most 60 ms for them.

**Fix:** Open. These attempts failed (seed 1):

| Change | Worst of the 7 | At 30 ms | Why it was not kept |
|---|---|---|---|
| None | 0.59 | 2.58 | |
| Whole loans for 8 refill times instead of 1 | 0.46 | 2.03 | Lenders depend on the aggregator 8 times as long after a burst |
| A shortage at 1/8 of the bucket instead of 1/4 | 0.59 | 2.53 | Brings surges within 0.1, but fails every case of `QuotaStallTest` |
| A backoff of 0.03 refill times instead of 0.125 | 0.58 | 2.58 | No gain |
| A hold of 40, a shortage at 1/16, that backoff, no noise allowance, and lenders keep nothing | 0.84 | 1.97 | Five of the 7 are within 0.1, but 40 gateways get worse |
| A request that the aggregator cannot cover waits up to a round trip for the refill (commit 27e627e5) | Still over 0.1 | 1.92 | Misses the limit of 1, and delays refusals |

With an aggregator, exact agreement is impossible. An aggregator that has granted its whole bucket does not know when the tokens are spent, so it cannot refill for a round trip without
breaking P3's bound. A central bucket gains `rate` × that round trip meanwhile: 30 tokens of 250 in this experiment.

The tests have the limits of 0.2.1 again wherever they are met.

**Test:** Two tests in `QuotaAccuracyTest` and one in `QuotaLoanTest` that name this file are expected to fail.

**The figures above are from one seed.** Over 60 seeds, 0.4.0 loses a mean of 3.02 points with bursts of 200 at 30 ms (standard
deviation 0.52), and over 12 seeds 0.18 points with 64 gateways and a burst of 10. The tests' limits of 3 and 0.1 had held only
for seed 1, and failed when other messages shifted the generator that the traffic shared with the network; the means were then
3.14 and 0.22, within their standard errors of the earlier ones. The traffic now has its own generator, and the two noisiest
tests take a mean. Without the rules that they guard, their means are 28.6 instead of 3.1, and 0.85 instead of 0.52.
