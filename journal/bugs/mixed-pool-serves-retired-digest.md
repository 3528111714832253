# Gateways of 0.3.0 served retired digests during an upgrade

Found by a model-run black-box test of mixed versions.

**Symptom.** With controllers of 0.4.0, a model without a replica gave 89 and 96 results of retired, still approved digests in two runs.

**Cause.** The leader [loaded each earlier digest](upgrade-revives-halted-digest.md) to verify it, and a gateway of 0.3.0 ignores the routing that hides those replicas.

**Fix.** No version is loaded to find out which one served; see [committed rollouts](../committed-rollouts.md). Gateways before 0.4.0 are refused.

**Tests.** `CommittedRolloutTest.dataWithoutRecordsServesItsActiveDigestAndLoadsNoOther`, `NodeSessionsTest.refusesANodeOfAnUnsupportedRelease`, `benchmarks/promises/upgrade_versions.py`.
