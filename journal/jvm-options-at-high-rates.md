# JVM options at high request rates

## Problem

The JVM options of the workers and gateways were chosen for `month-end`, where a worker gets 25 requests/s and a gateway knows 62 models. In `ledger-scale` a worker
gets 550 requests/s, and a gateway has thousands of models and tenants in use. At scale 0.25 the workers' event loops were the largest consumer of CPU time, at 450 to 620 µs per request,
and a gateway's young collections took half of the fast models' deadline.
