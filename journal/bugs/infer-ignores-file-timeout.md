# infer -f ignored the timeout in its file

**Found by** a model-run black-box test of the clients.

**Symptom.** A request with a short `timeout` parameter got a late result.

**Cause.** The command passed on only the file's inputs.

**Fix.** It uses the shorter of that timeout and `--timeout`, and sends the `id`.

**Test.** `InferenceProtocolTest.inferCommandPrintsTheResultOrTheReason`.
