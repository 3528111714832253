# Requests with many JSON keys stalled a gateway

**Found by** a model-run black-box test of the clients.

**Symptom.** Three requests with 60,000 keys of 1,000 characters made half of the receipts miss for 30 s.

**Cause.** Jackson keeps every distinct key in a table, which it also shares between requests. Long strings and numbers outside `data` took up to 32 MB of heap each.

**Fix.** Each parser has its own table, and `BoundedJsonParser` limits the keys. Turning the table off was rejected: Jackson then reports no byte offsets, which strings need to avoid a copy. Long tokens are skipped, refused or streamed. [`JsonReader`](../request-codecs.md) has since replaced both, with the same limits and no table.

**Cost.** More than 32,768 keys, or 256 Ki characters of keys, get `TOO_LARGE`. 1,024 inputs and outputs have about 8,000 keys. Each pass allocates a table of a few kB.

**Test.** `CodecMemoryTest`.
