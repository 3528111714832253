# The cost of the request codecs

`benchmarks/http/run.py` showed JSON as the worst gap between the interfaces: 570 ns to read and write a float, twice the binary
cost for 100 KB of text, and 38% of a small REST request. gRPC's codec was 43% of the front end.

| Cause | Change |
|---|---|
| Jackson tokenized each `data` array twice, and then parsed each number from characters | The first pass only finds the array's brackets, eight bytes at a time, and the second starts at its offset |
| Each request built a factory and a table of keys, [so that none outlived it](bugs/json-keys-stall-gateway.md) | `JsonReader` has no table |
| A long string was scanned twice, once byte by byte | One scan of eight bytes at a time, which also checks the UTF-8 |
| Every byte of a result was a call of a Netty buffer, with its checks | `StagedWriter` collects them in an array |

A `float` is rounded from an approximation as a `double`, whose error is a few units in its last place. That decides the rounding unless the
approximation is within 64 units of a tie, and then the JDK parses the text. `JsonReaderTest` compares tokens and errors with Jackson, and
numbers near ties with the JDK. Jackson still formats floats and parses long doubles.

CPU µs per request of the front end, three alternating runs of 9a557c62 and 07146377; [http-server.md](http-server.md) has the small requests.

| JSON | Jackson | `JsonReader` |
|---|---|---|
| 64 floats in and out | 55 to 61 | 30 to 31 |
| 150,000 floats in and out | 79,400 to 85,500 | 31,100 to 32,300 |
| 100 KB of text, with TLS | 216 to 237 | 140 to 153 |

A float of 20 characters now takes about 115 ns to read and 65 to write, so binary tensors remain far cheaper. The cost is 900 more lines.

A large result was made contiguous, and then copied into one buffer for the reply. Both came from fresh pages. Raw outputs are now copied once, from
the parts in which they arrived into pooled chunks: an echo of 4 MB takes 3.0 to 3.3 ms instead of 6.2 to 6.8, over gRPC and REST alike. Sharing those parts would save
that copy too, but a slow reader could then hold four times its reservation.

**No gain:** scanning long strings in blocks of 512 bytes without a branch, which I expected the compiler to vectorize (100 to 114 µs against 109 to 116).
It stays at 2.5 ns per word, probably because the gateway's trap limits turn loop predication off.

**Changed behaviour:** a malformed number in `data` is found after admission instead of before. A string with an overlong UTF-8 encoding is
refused also without an escape. Strings with escapes, and texts of a result, no longer have a limit of 16 Mi characters.
