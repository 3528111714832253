# A held canary's replicas keep others from loading

**Found by:** a model-run black-box test of rollouts.

**How it showed:** A bulk model's busy canary kept a standard model from loading. A canary's standby replicas kept its own active digest from scaling out.

**Cause:** `VictimSelector` protected every replica of a held canary like the canary of a rollout.

**Fix:** They leave like other elastic and standby replicas.

**Test:** `RolloutCapacityTest.heldCanaryGivesWayToDemandOfAHigherPriority` and `standbyReplicasOfAHeldCanaryGiveWayToTheActiveDigest`.
