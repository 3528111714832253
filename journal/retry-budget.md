# Duplicates and retries under overload

The proxy and the Java client earned a tenth of a duplicate with every call, and saved up to 2,000. A refused call earned as much as a served
one. When CPU time is short, gateways answer pings late, so callers sent their duplicates just when these added to the cause: 10% more
uploads for good, after a burst of 2,000.

| Option | Why not, or why |
|---|---|
| No duplicates while a gateway says that it is overloaded | A new signal and a threshold; a starved gateway sends it late |
| Each overload costs one token, as in gRPC's throttling | Savings large enough for a gateway's calls in flight would take 2,000 failures to drain |
| Each overload halves the savings | Eleven refusals after a worker's death would leave nothing for a gateway's pause |
| **Served calls earn a tenth, and each overload takes 1/32 of the savings, at least one** | The savings settle at 3.2 divided by the share of overloads: all 2,000 at 0.1%, 300 at 1%, none from 9% on |

An overload is a call that ends with `NO_CAPACITY`, `QUOTA_EXCEEDED` or `DEADLINE`, from a gateway or at the caller's own timer. The first version counted
attempts, and left out failures that their gateway marks as degraded; but when all gateways stall, most refusals have that mark. A total overload ends duplicates within 200 calls (`RetryBudgetTest`). The
Java client's retries of refusals follow the same rule with savings of 10.

The cost: a model that is over its quota loses the calls of a gateway that dies. Their duplicates found no spare quota before either.

## Runs

One run each, on four CPUs of a busy machine: six workers, three gateways, a critical model of 30 ms with a quota of 720/s, and a proxy.

| All gateways stall for 40% of the time, at 1,400 calls/s | Duplicates of 32,800 calls | In time | `DEADLINE` |
|---|---|---|---|
| Before (3d35e507) | 4,243 | 76.4% | 298 |
| Counting attempts (5423212b) | 1,389 | 75.1% | 321 |
| Counting calls (775f683f) | 1,382 | 73.8% | 224 |

The quota limits the results here, and the stalls are not caused by load, so the run shows only the bound. I expected no duplicates at all. The likely cause is that
refusals come in bursts, and calls earn tokens between them. A negative balance would prevent that, but would leave a caller with few calls without failover for minutes.

When only one gateway stalls, for a quarter of the time at 600 calls/s, three seeds had every one of about 26,900 calls in time, with 44 to 105 duplicates. One of those seeds had first shown
[a fault of the quota](bugs/stalled-aggregator-refuses-critical.md).
