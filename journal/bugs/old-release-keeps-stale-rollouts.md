# Rollout records went stale on a controller of 0.3.0

**Found by:** a model-run review of the rolling upgrade, and then shown in virtual time.

**How it showed:** A leader took a completed rollout back to its `canary` or `halted` phase, and the replaced digest answered.

**Cause:** 0.3.0 keeps the records of a snapshot as unknown fields, never updates them, and writes them to its own snapshots. As leader, it runs rollouts without recording them.

**Fix:** A snapshot file names its own log index, and a command says that its leader records rollouts. Without that, the records are treated like
[those of an old backup](restore-reverts-rollout.md). A record that such a snapshot lacks is derived as [after any upgrade](upgrade-revives-halted-digest.md).

**Cost:** A halted version gets another trial after a controller of 0.3.0 has led.

Since [committed rollouts](../committed-rollouts.md), nodes of 0.3.0 are refused, and an entry or snapshot that one has written drops the records.

**Test:** `CommittedRolloutTest.recordsBesideThePolicyAreCommittedIntoIt` covers the records of 0.4.0.
