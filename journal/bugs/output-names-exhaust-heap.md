# Requests that named many outputs exhausted a gateway's heap

**Found by** a model-run black-box test of the nodes.

**Symptom.** 5,000 waiting requests of 8 kB with 1,000 output names each ended the gateway with `OutOfMemoryError`.

**Cause.** Each call kept the names in a set of strings, at ten times their encoded size, and no budget counted them.

**Fix.** The names wait in their encoded form, above 256 bytes in direct memory. They count against the model's buffers, as do the id, the key and the trace headers. A call keeps only the revision of its policy, not the policy.

**Test.** `CodecMemoryTest.waitingCallsKeepTheirTensorNamesOffTheHeap`.
