# One model's burst through a proxy refused other models' requests

**Found by** a model's reading of the source.

**Symptom.** With 88 MiB of one model's requests on a connection, another model's request got `NO_CAPACITY`.

**Cause.** A connection had one buffer limit for all models.

**Fix.** The limit applies to each model on the connection.

**Test.** `ReplyDeliveryTest.modelThatFillsAConnectionLeavesRoomForOthers`.
