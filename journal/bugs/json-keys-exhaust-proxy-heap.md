# Long JSON keys exhausted the proxy's heap

**Found by** a model-run black-box test of the nodes.

**Symptom.** About 300 requests with keys of 49,000 characters ended the proxy, before any key was checked.

**Cause.** A static `JsonFactory` kept the keys of all requests.

**Fix.** Each parser gets a copy of the factory. Model names that the router keeps are truncated too.

**Test.** `RequestHeadTest.keepsNoKeysOfEarlierRequests`.
