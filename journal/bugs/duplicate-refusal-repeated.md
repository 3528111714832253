# A duplicate's quota refusal was repeated for large first attempts

**Found by** a model's reading of the source.

**Symptom.** A large request without an upload permit could be refused within its quota.

**Cause.** `UploadPermits` remembered every quota refusal, though a duplicate gets only spare tokens.

**Fix.** A duplicate's refusal is not remembered.

**Test.** `ReplyDeliveryTest.refusalOfADuplicateIsNotRepeatedForFirstAttempts`.
