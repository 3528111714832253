# Where the time goes at full size

## The question for many machines

`ledger-scale` offers 100,000 requests and 2.2 GB of inputs a second. One machine of 32 cores can run a quarter of it at most,
and there the generator, the proxies, the gateways and 45 workers share their CPUs. It cannot show which role saturates first
at full size, what 24 gateways cost one another, or how long the loads of a lost zone take when they cross a network.
