# A team's token read about other teams' models and artifacts

**Found by** a model-run check of connections on 0.5.0, and by reading. `zone_risks` named other models, `GET /v1/members` answered, `model_count` counted the whole pool, a refusal named the model for which a digest was revoked, and the grant for uploads could list and download every artifact. Conversely, `status` failed with 403 in a pool with zones.

**Cause.** Each of these lacked the filter. A controller's local routes ran as the root token, and a grant to write included reading.

**Fix.** The replies are filtered, a local route asks the leader for a call that is closed to such a token, and its grant has the new access `UPLOAD`. `status` leaves out the table of zones.

**Cost.** A team can push only once the stores are upgraded, if the controllers are. Artifacts still have no owner, so it can approve a digest that it has learned elsewhere.

**Test.** `StoreSafetyTest.gcKeepsAnEnvironmentAndALimitedTokenSeesNoOtherModel`, `PeerTransferTest.transfersLargeChunksUnderMutualTls`, `StoredObjectsTest`.
