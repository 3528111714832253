# Tenants: ranks from admitted counts, in front of the quota and the queues

## The problem

One tenant's flood cost every other tenant of the model the same fraction of its requests: 49% in a surge at twice the limit,
and 78% if the flood retried. The limit may be the quota, the slots or the workers' CPUs, it changes with faults, and the flood
may use other gateways than its victims.

## Options

| Option | Verdict |
|---|---|
| Compute the max-min level from reported rates and the limit, and police each tenant to it | Not built. It needs the limit, which for capacity is unknown, and a surge empties a bucket before the next report |
| A quota for each tenant through the protocol of loans | Not built. 30,000 protocols for each model, and nothing for capacity |
| Fair queueing at each gateway | Not built. It does not see other gateways, and most of the wait is at the workers |
| Two levels, keys and then their tenants | Not built. A backend with 30,000 tenants would get as much as one flood with its own key |
| **Rank each request, and let the bucket and the queues refuse the last rank first** | Chosen |

The fair share is simply the largest recent admitted count of any tenant, per weight. A tenant that offers less is *within its
share*. Of the others, one that has been admitted less is *behind*. Since lower ranks go first, the counts converge on the
max-min division of whatever the limit is, and nothing is refused while anything is spare. All counts decay at one rate, so the
maximum needs no scan. Gateways add one another's increments to their own counts, only for contended models and large tenants.

At the quota, a rank must leave a reserve in the bucket, as large as the lower ranks' recent demand. A lender gets tokens for
such requests by prefetching what its aggregator can spare. At capacity, the rank orders the queues of gateways and workers.

A tenant that a header names gets counts of its own only after one of its requests was admitted, which a filter of fixed size
remembers. Until then it shares counts with its key's other unknown tenants. Those weigh 1 more for each known tenant of the key,
because 45% of Zipf traffic comes from tenants that send less than one request a second, and would otherwise look like one flood.

## What each step gained

`modelpool simulate --tenant-fairness`, seed 1; the figures are those of the tenants within their shares.

| Step | Before | After |
|---|---|---|
| The first version | 49% lost | 0%, but p99 426 ms at capacity, where it is 100 ms alone |
| A tenant with 10 of 24 consecutive requests is taken for a surge at once (measured together with a longer expected wait for the flood) | Critical quota: 0.04% lost, p99 126 ms | 0%, 39 ms |
| While a gateway is unreachable, the flood leaves a reserve in the group's ceiling too | Critical quota: 7.9% lost | 0.4% |
| Without a token, a small tenant's critical request may queue behind more than one other | 0.4% lost | 0% |
| A lender asks for spare tokens before it spends its own reserve | 30 gateways: 121 lost at the start of the surge | 19 |
| Only yielding requests prefetch | 1.25% lost while traffic moves between gateways | 0.003% |
| A lender leaves its own spare tokens while others spend the aggregator's reserve | 1.4% lost with all small tenants on one gateway | 0.1 to 0.2% |
| Aim at the slot that is free next (`SlotForecast`) | p99 198 ms at capacity, after the first second | 125 ms |
| Under a CPU limit, wait for the next turn on any machine | Critical model: 18% lost | 0.8 to 2.3% |

## Failures and wrong guesses

- I expected start-or-refuse with a short maximum wait to find a free slot. It left p99 at 192 ms, and together with the forecast it
  was worse than the forecast alone. With a constant service time a worker's slots end together, so three tries often all fail.
  With log-normal service times neither changes anything.
- The flood's expected wait was first stretched by the lower ranks' part of the traffic. That refused a burst on an idle model. It is now their
  part of the slots, unless the model is overloaded.
- Applying that stretch again at dispatch let 2,141 of about 9,000 admitted requests of the flood wait for their deadline. Without it, none do.
- Every experiment in virtual time passed while the first run on real processes lost 0.9%: proxies avoid a gateway for seconds, and the
  experiments' traffic never moved. A prefetch had one reserve for all of its tokens, so a small tenant's request drew the flood's
  demand from the reserve.
- On 24 real gateways, a lasting flood kept a queue as long as its deadline, and 1,200 of its requests a second missed it. Requests that
  overtook the queue saw short waits, and each of them ended the detector's interval, so the overload was never recognized. They
  now do not count. In virtual time, the flood's p99 fell from 1,930 to 860 ms, and its missed deadlines from 504 to 0.
- At a rate of 25 and a burst of 10, a loaded machine refused 2% of a small tenant's requests, and virtual time none. I guessed that a lender
  forgets the aggregator's fill between the flood's requests. Remembering it for `burst / rate` gained nothing, and cost up to 5% of the goodput.
- The top tenant of plain Zipf traffic is not demoted while all are served, because that would lengthen the tail of a critical model.

## Costs

Ranking takes 0.4 to 0.6 µs of a gateway's CPU time per request, and [usage](usage.md) 0.2 to 0.3 µs, measured alone with 30,000
tenants on 1 and on 500 models. A model without tenants is not ranked. At 92% of a quota, a dominant tenant loses 2.7% of its requests while
its traffic keeps moving between three gateways, where the same traffic without tenants loses none.

## Misses

A request is not preempted for another, so at capacity and with a constant service time the p99 is more than 1.5 times that
alone: in the first second of a surge, when the forecast has no entries, and at a gateway that gets none of the flood, which has
no more completions than it needs. When one of three gateways dies, two thirds of a quota remain for 4.5 s, the fair share falls
thirtyfold, and it takes about a second to follow.
