# One HTTP server

The gateway, the proxy and the nodes' admin port each had an HTTP/1.1 server, and the first two an HTTP/2 server. Each fix of a
connection's edges had to be made twice, and [one was not](bugs/proxy-half-close-truncates.md). A no-op gRPC request cost a
gateway 38 µs against HAProxy's 14, and the proxy another 20.

## Structure

`Http1ServerConnection` and `Http2ServerConnection` own the protocol: pipelining, half-close, windows, retirement, lingering close and
timeouts. A server implements `HttpService`, and gets each request as a `ServerExchange` of either version. The store keeps its
own connection, which sends files from a blocking thread.

| HTTP/2 option | Why not, or why |
|---|---|
| Netty's connection handler in one shared class | The smallest code. But each frame takes buffers, promises and a pass through the flow controller; the gateway had bypassed that for small replies only, and the proxy pays it on both sides |
| Netty's frame reader, with streams and a writer of our own | It waits for whole frames, so every read that ends in one copies up to 16 KiB |
| **Framing and flow control of our own, Netty's HPACK** | Serves both ends, so it is in the module `http2`, which the Java client can depend on |
| HPACK of our own too | About 450 lines, for 1 µs per request beyond the cache below. Not built |

HTTP/1.1 keeps Netty's decoder. It is 12% of a small request, the kernel 39%, and a parser of our own would have to repeat its
defences against request smuggling.

The goal was 2,000 lines less, and is missed: merging the servers saved about 800, and the module `http2` has 1,350.

## Decisions in the framing

- **Bodies are copied into chunks of 16 KiB.** I first planned to write slices behind 9-byte headers. With TLS, Netty then copies them into
  records anyway, and in plaintext two writes in the pipeline cost about as much as the copy. A chunk is one TLS record and one promise,
  however many replies it holds.
- **DATA is passed on as it arrives.** Only the first KiB of a frame is made contiguous, so that it names the model.
- **A repeated header block skips the codec.** A block that leaves the HPACK table unchanged keeps its meaning until another changes the
  table. Results repeat their blocks; requests do unless they have a varying `grpc-timeout` or `content-length`, and then cost about 1 µs more
  to decode. The client appends its varying fields to a cached block as literals.
- **Critical uploads get a first window of 256 KiB.** The round trip for a window exists to save the upload of a refused body. A
  connection of critical models that has had no refusal for a second skips it.
- Partial frames were first kept on the heap. 8,192 connections with one each would have filled a gateway's, so they are in direct memory.

## What each change gains

`benchmarks/http/run.py`, CPU µs per request, three alternating runs, on three CPUs of a busy 32-core Xeon VM. The gateway is the front end
alone. Later builds also have other changes of the gateway's calls and timers.

| 128 B over gRPC, saturated; the builds ran one after another | Gateway | Proxy |
|---|---|---|
| Before | 10.3 to 11.1 | 19.2 to 19.9 |
| The framing (two runs, with frame pointers) | 9.1 to 9.4 | 10.6 to 10.9 |
| The cache of header blocks, and the [codecs](request-codecs.md) (the same) | 5.2 to 5.7 | 6.0 to 6.1 |

The last two changes were not timed apart. The proxy runs no gRPC codec, so its gain is the cache's. In the gateway's profile HPACK had 17% and the codec 43%.

| 100 KB over gRPC with TLS, one in flight; eight | First window of 64 KiB | Of 256 KiB |
|---|---|---|
| Gateway | 120 to 128; 111 to 114 | 111 to 117; 98 to 110 |
| Proxy | 152 to 162; 107 to 112 | 129 to 144; 102 to 110 |

All changes, 9a557c62 against 07146377. Small requests are in plaintext, and the others have TLS to the gateway.

| | 128 B, saturated | 2 KiB, one in flight | 100 KB | 2 MB |
|---|---|---|---|---|
| Gateway, gRPC | 10.3 to 11.1 → 6.0 to 6.2 | 31 to 33 → 26 to 27 | 116 to 120 → 100 to 108 | 2,010 to 2,160 → 1,880 to 1,990 |
| Gateway, REST binary | 25 to 27 → 17 to 19 | 36 to 38 → 30 | 105 to 116 → 106 to 113 | 1,800 to 1,880 → **1,890 to 1,970** |
| Gateway, REST JSON | 24 → 17 to 18 | 37 to 39 → 30 to 31 | 216 to 237 → 140 to 153 | 3,310 to 3,620 → 2,230 to 2,640 |
| Proxy, gRPC | 19 to 20 → 5.9 to 6.6 | 62 to 73 → 45 to 58 | 138 to 156 → 107 to 109 | 2,290 to 2,340 → 1,930 to 2,210 |
| Proxy, REST binary | 34 to 36 → 20 to 22 | 60 to 64 → 45 to 49 | 140 to 148 → 106 to 119 | 1,880 to 2,080 → 1,910 to 2,040 |
| Proxy, REST JSON | 25 to 28 → 14 to 17 | 57 to 63 → 46 to 51 | 253 to 274 → 176 to 184 | 2,610 to 2,910 → 2,330 to 2,460 |
| Java client | 15 to 16 → 11 to 12 | 47 to 51 → 43 to 47 | 111 to 157 → 92 to 103 | 1,810 to 1,920 → 1,740 to 1,990 |

## What limits it now

| Case | Profile |
|---|---|
| One request in flight through the proxy, 42 µs | 52% kernel: two reads, two writes that each wake a process, and two sleeps |
| 100 KB with TLS at the gateway, 100 µs (60 in plaintext) | 37% kernel, 16% AES-GCM, 6% BoringSSL's two copies, 4% the copy into the body; the rest is flat |
| The same at the proxy, 110 µs | 39% kernel, 8% AES-GCM, 13% copies |

Both ends already used BoringSSL, with vector AES and full records. TLS in the kernel would remove its copies, but Netty has no interface
for it. Keeping slices of the read buffers would remove one more, but a byte of a body would then hold 256 KiB that no budget counts.

A channel keeps the allocator of its first read. So TLS connections had read 16 times 64 KiB per iteration, as during their handshake, where the
gateway meant one read of 256 KiB. The allocator is now set at the accept.
