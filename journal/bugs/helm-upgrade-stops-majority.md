# An upgrade of the chart can stop a second controller

Found by a model-run test of the operator's commands. Open. While controller-0 was unready, an upgrade deleted controller-2, so that one of three was ready.

**Cause.** With `podManagementPolicy: Parallel`, a StatefulSet's update does not wait for pods with lower ordinals, and a PodDisruptionBudget does not apply to updates.

**Not fixed.** No attempt was made, and there is no test.
