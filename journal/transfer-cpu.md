# The CPU time of a large transfer with TLS

## Problem

A GiB cost its sender 1.6 to 2.1 CPU seconds, and its receiver 4.4 to 5.6 with the verification for its load. The goals were 1.2 and 3.
A `push` with TLS took 15 s per GiB on two CPUs.

## Roofline

CPU seconds per GiB on an Intel Xeon virtual machine with SHA and VAES instructions, from `openssl speed` and `perf`.

| Step | Sender | Receiver |
|---|---|---|
| AES-GCM | 0.12 | 0.12 |
| BoringSSL's copy to or from its own buffer | 0.1 | 0.1 |
| Reading the file; writing it, padding included | 0.13 | 0.55 |
| The socket, on loopback | 0.3 | 0.2 |
| SHA-256, with the JDK's copy to the heap | | 1.2 |
| Sum | 0.65 | 2.2 |

## Measurements

`benchmarks/transfer/cpu_time.py`, with all nodes on two CPUs of a busy machine. The figures are for a worker's second GiB, sent to a peer,
without the JIT compilers (0.1 to 0.2) and the first touch of memory (0.2). Each is one run. The receiver still hashed every byte twice.

| Variant | Sender | Receiver | `push`, s |
|---|---|---|---|
| Before (9a557c62) | 1.58 | 4.40 | 14.5, 16.3 |
| Buffers above 16 KiB are pooled | 1.46 | 4.33 | 15.4, 14.5 |
| And 128 KiB are encrypted at a time, and the JDK's ciphers are compiled early (**chosen**) | 1.34, 1.34 | 4.26, 4.15 | 10.0 to 11.2; once 17.0 |
| The same, third GiB | 1.23 | 4.00 | |

- **Pooling.** With a heap of up to 512 MiB, Netty's allocator allocates and zeroes every buffer above 16 KiB anew. That was 18% of the transfer
  loop's samples. Gateways and proxies had switched it off already, and now all roles do. A worker keeps about 10 MiB more after a large transfer.
- **A wrong guess.** I expected the larger TLS batches to gain most. Without pooling they gained nothing, because each batch was then a new buffer.
- **`push`.** The JDK's HTTP client spent 40% of its time in `GHASH.blockMult`, which C2 replaces with the processor's instructions only after thousands
  of records. Stores copy artifacts to one another with that client too. What remains is mostly SHA-256: both ends hash the file and its chunks.

## What remains

About 0.5 s per GiB at each end is Netty's own code, spread over hundreds of methods that a worker leaves to C1. Only a path that calls BoringSSL
directly would remove it, through Netty's internal classes; it would also save the receiver's copy into a chunk's buffer (0.11). This kernel
has no TLS offload. The receiver's loop needs about 1.7 s per GiB, and the hashes run beside it on a second thread, so one fetch is limited to about 5 Gbit/s.
