# `needed_slots` was 0 without a leader

**Found by:** A model-run black-box test of nodes.

**How it showed:** With two of three controllers killed, the autoscaler's query fell from 3 to 0, which would remove workers.

**Cause:** Every controller registered the gauge, and read it from an empty summary.

**Fix:** `needed_slots` and `live_slots` have no sample without a summary. docs/sizing.md said "reserves plus demand"; the
code's larger of the two is right, because a model's demand runs on its reserve first.

**Test:** `PlacementMetricsTest`.
