# Scrapes delayed receipts in a pool of 10,000 models

**Found by** a model-run black-box test of the nodes.

**Symptom.** Six scrapes in 30 s raised the p99 from 37 ms to 250 ms or more.

**Cause.** Each scrape's text survived young collections, and caused two full ones.

**Fix.** That of [scrape-kills-gateway.md](scrape-kills-gateway.md).

**Test.** `RoutingMetricsTest`.
