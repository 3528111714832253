# One large header ended the other calls of its connection

**Found by** a model-run test of clients and connections.

**Symptom.** On HTTP/2, a header of 12 KB got GOAWAY, and ten other calls got no reply. The 431 for a smaller one had no outcome.

**Cause.** `FrameReader` refused a block above 10,240 bytes before the decoder, without which the connection's header table is lost.

**Fix.** Blocks of up to 256 KiB pass the decoder, and only their streams get 431 with `TOO_LARGE`. A process holds at most 32 incomplete ones; a further one
still ends its connection. 415 and `UNIMPLEMENTED` have an outcome too.

**Test.** `Http2ServerConnectionTest.oversizedHeaderBlockEndsOnlyItsStream`.
