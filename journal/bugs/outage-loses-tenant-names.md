# An outage of the controllers billed tenants' requests to "(other tenants)"

**Found by** an independent model-run load test of the changes to usage.

**Symptom.** While no controller ran, 80,000 tenants sent one request each to one gateway. Afterwards 65,538 of those requests were in `(other tenants)`.

**Cause.** The gateway added all counts without a leader to one table, which has a quarter of the rows of the leader's totals. Release 0.5.0 used a table of the same size.

**Fix.** The gateway begins a new report when the unsent one is full. Only beyond 16 MiB of reports does it fold rows.

**Test.** `UsageTest.tenantsKeepTheirNamesThroughAnOutageOfTheControllers`.
