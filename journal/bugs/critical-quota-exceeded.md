# A critical model was admitted at a multiple of its rate

**Found by:** A model-run black-box test of requests.

**How it showed:** Three gateways, rate 10, burst 100, and 90 requests every 1.5 s gave 30 results/s without a fault. In
virtual time, 16 gateways admitted 15 times a rate of 1.

**Cause:** Three leaks. The aggregator forgave all debt beyond `max(burst, rate)`. A gateway renewed its overdraft after 1 s,
repaid or not. A lender forgot an exhaustion after 100 ms, and then admitted on debt again.

**Fix:** No debt is forgiven, except when the quota changes. The aggregator's reply says how long the whole rate needs to
repay it. For that time a lender treats a critical quota as exhausted, and no gateway renews its overdraft. A refusal asks
the aggregator again, so that a raised quota ends the wait. The black-box test then gave 10.6 results/s.

**Cost:** After an overload, a critical model is refused until it has repaid the excess: about `burst / rate`, and up to N
times that after a simultaneous batch at N gateways. An aggregator of 0.3.0 reports a longer time than its debt needs, so
during an upgrade an exhausted critical model can be refused for longer.

**Test:** `QuotaDebtTest`.
