# The proxy read a timeout from a raw tensor

**Found by** a model-run black-box test of the clients.

**Symptom.** A raw `BYTES` tensor that was a JSON document with `parameters.timeout` got `DEADLINE`.

**Cause.** The proxy ignored `Inference-Header-Content-Length: 0`. It also took a number that the end of its 256 KiB window had truncated, and the first of two timeouts where a gateway takes the last.

**Fix.** A body without a JSON part is not parsed. A timeout counts only once the next token has been read, and the last one wins.

**Test.** `ProxyTest.takesNoTimeoutFromARawTensor`, `RequestHeadTest.takesNoTimeoutThatIsTruncatedOrReplaced`.
