# `plan` ignored slow inputs that were just over 1% of all

**Found by:** A model-run black-box test of models.

**How it showed:** With 1 slow input in 90, `measure` reported a p99 of 408 ms, and `plan` predicted 85 ms.

**Cause:** A profile has 200 midpoint quantiles. The 198th, which counted as the p99, is the 98.75th percentile.

**Fix:** `ServiceTimes` takes the next sample. That also covers stored profiles and those of `describe`.

**Cost:** `plan` also rejects a budget that only 0.75 to 1% of the inputs exceed.

**Test:** `ReserveSizerTest.budgetBelowTheTimeOfJustOverOnePercentOfTheInputsIsRejected`.
