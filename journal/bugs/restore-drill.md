# A backup that was restored in a second cluster took over the original's gateways

**Found by** a model-run black-box test of the operator's commands.

**Symptom.** After `snapshot restore --force` in a scratch cluster, the original's gateways held the copy's policy. A revoked key got 12 of 12 results.

**Cause.** The backup has the cluster id and the gateways' addresses. The copy's gateway dialled them, and they adopted its higher revision.

**Fix.** A policy that comes only from a backup loses its gateways' addresses; gateways that reach the restored controllers report them again. Gateways also ignore peers that their policy does not list. A new cluster id for every unconfirmed restore was rejected: the cluster's own gateways would be refused if they had been cut off during it.

**Cost.** After such a restore, a gateway gets the new policy only from the leader. A gateway of 0.3.0 cannot parse the empty address, and reconnects after each policy that has one. In one run with two of them and a dead third, all 9 changes and 18 requests succeeded.

**Test.** `ForcedRestoreTest.copyThatNoGatewayHasDialledGetsNoGatewayAddress`, and the fault `RESTORED_COPY` of `ControllerRandomFaultsTest`.

A later test of the same kind found that the documented drill left a bootstrapped cluster without workers and gateways: they keep its earlier cluster id until they restart. The page now has that step. In one run, 0 of 1 workers were live before the restart, and 1 after it.
