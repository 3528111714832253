# Gateways of 0.3.0 served retired digests during an upgrade

**Status: open, and it has no test.** Found by a model-run black-box test of mixed versions.

**Symptom.** With upgraded controllers, a model without a replica gave 89 and 96 results of retired, still approved digests in two runs.

**Cause.** The leader [loads each earlier digest](upgrade-revives-halted-digest.md) to verify it, and a gateway of 0.3.0 ignores the routing that hides those replicas.

**Attempt.** A change loads no retired digest while such a gateway runs. It is not in 0.4.0, because it had not passed the full tests.
