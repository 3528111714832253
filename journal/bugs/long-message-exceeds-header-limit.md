# A long error message turned BAD_REQUEST into DEADLINE

**Found by** a model-run black-box test.

**Symptom.** A message with 900 three-byte characters made the Java client run the request four times.

**Cause.** Percent-encoding expanded `grpc-message` beyond the client's 8 KiB of headers.

**Fix.** `HeaderValues.encodeText` truncates at 4 KiB of encoded text.

**Test.** `ModelPoolClientTest.failureWithALongMessageKeepsItsReason`.
