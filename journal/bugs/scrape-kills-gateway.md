# One scrape ended a gateway with 20,000 models

**Found by** a model-run black-box test of the nodes.

**Symptom.** `GET /metrics` ended both gateways with `OutOfMemoryError`.

**Cause.** All series, and several copies of 88 MB of text, were on a heap of 288 MiB.

**Fix.** `RoutingMetrics` writes the models' series in chunks of 16 KiB, each when the previous one has been sent. Scrapes share one list of models and one thread. The Prometheus library needs a whole metric at once, so `ModelMetric` writes the text. Leaving out idle models was rejected: `rate()` would miss their first burst.

**Cost.** The reply is chunked. Beyond 64 waiting scrapes, a node answers 503.

**Test.** `RoutingMetricsTest`.
