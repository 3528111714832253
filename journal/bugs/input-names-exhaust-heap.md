# Requests with long input names exhausted a gateway's heap

**Found by** a model-run black-box test of the clients.

**Symptom.** 200 JSON requests with 1,024 names of 1,020 characters ended the gateway within 5 s.

**Cause.** `JsonCodec` kept each input's description until the call ended.

**Fix.** Descriptions are dropped after decoding. Above 8 KiB they are also dropped during admission, and read again. A separate budget for the heap was rejected: names that survive young collections would still cause full ones.

**Cost.** A JSON request with more than about 50 tensors takes one more pass.

**Test.** `CodecMemoryTest.waitingCallsKeepTheirTensorNamesOffTheHeap`.
