# The proxy refused slow uploads with a deadline that had been raised

**Found by** a model-run black-box test of the clients.

**Symptom.** 61 of 61 calls got "the body did not arrive within 180 ms" long after the change.

**Cause.** Only a relayed call refreshed the model's profile.

**Fix.** An upload that takes over 20 ms refreshes it too, as does a refusal.

**Test.** `ProxyTest.learnsARaisedDeadlineFromSlowUploads`.
