# Workers that no gateway reached took all loads once they were the majority

**Found by** an independent model-run test of the core on real processes.

**Symptom.** Two workers served, and three more joined that reached the controller but no gateway. Every model without a reserve was loaded on those three, and gave no result.

**Cause.** If most workers lack their links, the leader takes that for a fault of the gateways, and loses no worker. But it then also ignored the links in its searches, and counted every gateway as isolated, so none got a replica that it could reach.

**Fix.** A worker that most gateways lack costs as much as a failed load in every search. No gateway counts as isolated while most of them lack most workers.

**Left.** A pinned replica on such a worker still counts towards its reserve, so the model serves from elastic replicas meanwhile.

**Test.** `ReachabilityTest.modelsAreServedByTheFewWorkersThatTheGatewaysReach`.
