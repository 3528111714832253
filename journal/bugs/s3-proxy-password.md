# Commands and controllers did not authenticate to an HTTPS proxy

**Found by** a model-run audit.

**Symptom.** With a password in `HTTPS_PROXY`, `push` got 407, while workers authenticated.

**Cause.** `HttpURLConnection` sends no such header with `CONNECT`.

**Fix.** The SDK uses its Apache client, which also needs no workaround against repeated deletions.

**Test.** `S3ProxyTest.pushAnswersTheChallengeOfAProxyWithItsPassword`.
