# Billing totals lost counts after a minute without a leader

**Found by** a model-run check of durability on real processes.

**Symptom.** After all controllers had been down for 65 s, the total had lost the requests since the last checkpoint, and `missing_gateways` was empty.

**Cause.** The leader acknowledged a report from its memory, and the gateway dropped an acknowledged report after 60 s.

**Fix.** A gateway drops a report only when the acknowledgement says that a majority has stored it ([usage.md](../usage.md#durability)).

**Test.** `UsageTest.reportsThatOnlyTheLeadersMemoryHadOutlastAnHourWithoutALeader`.
