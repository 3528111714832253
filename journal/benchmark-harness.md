# The load generator, the history and the checker

Every tuning decision rests on this tool. It has to be right about a 30 ms request at p99 while it also sends 70,000 attempts a second for another model, and its history has to fit through a 64 MiB copy from many hosts. Figures are from one 32-core machine that other work was using, unless they say otherwise.

## Generator

| Option | Finding | Decision |
|---|---|---|
| grpc-java stubs | Not built. Its server side costs 11 µs a call against 5 µs for Netty's HTTP/2 codec, and it hides second replies and stream resets, which P1 is about. | Only through `--protocol java-client`, where the client is the subject |
| Netty's frame reader and HPACK encoder, with flow control of our own and one buffer per loop turn | See the measurement below | Chosen |
| One event loop for all services | Not built: a burst of retries would sit in front of the receipts' timer | A thread and connections for each service; a storm gets one thread per 50,000 attempts/s |
| G1 with a 5 ms pause target | Not measured: a 5 ms pause is half of the receipts' margin | ZGC, with the heap touched before the load |

One run of a storm on 6 workers with 64 slots, with the generator pinned to 3 cores: 87,000 attempts/s at the peak, 1.6 cores on average, and a send lag of 0.07 ms at p50 and 2.5 ms at p99. The 3,000 receipts/s beside it had a p99 of 36.8 ms for 30 ms of compute. In dense `month-end` the lag at p99 was 0.8 ms.

The first ZGC setting, half of the machine's memory, printed a `max_map_count` warning on every command, because ZGC wants about 1,800 mappings per GiB of maximum heap. The limit is now 16 GiB.

## History

Answers are verified on the generator, which tries the header of each of the model's artifacts and records which digest the reply named for the one that matched. So a generator needs no artifact and no digest, and the history needs no payload. Attempts are stored by column as differences in 10 µs ticks, send times rounded down and end times up, so rounding can never create a violation.

The guess was 4 bytes an attempt. It is 5.1 at 400 workers (1.8 million attempts) and 5.7 at 4,000 (10.0 million, 57 MB), because latencies at that resolution are noise. Coarser ticks were not tried.

## Checker

- **P3.** Counting admissions per second misses a violation that straddles two seconds, and replaying a token bucket at send times reports violations that did not happen, because an admission lies anywhere between send and reply. The checker counts the attempts that lie wholly inside an interval, for every interval, with a segment tree; a test compares it with exhaustive search. The price is blindness to an excess below rate × latency.
- **P6.** "No pinned replica disappears" is wrong: pinned replicas move in rollouts, and are surplus when a paused worker returns. The rule is that the warm set must not shrink by it. Reserved slots are not visible to a client, so the rule is on their effect: requests within 80% of the reserve succeed.
- **P1.** A first design closed a gateway's connections when its readiness probe timed out. On a busy machine that would make the generator lose requests itself and blame the pool. Connections now only stop taking new requests.

## What the first dense run taught

Gateways that used 0.27 cores each answered refusals in 3.7 s, and the report could not say why. The cause was outside the pool: all nodes shared one scheduler autogroup, whose weight Linux divides among CPUs by runnable threads, so beside 1,000 runnable worker threads a pinned gateway lost its CPU to any other process. The report now has the time that gateway and generator threads wait for a CPU, from `schedstat`.

The store's counters read as zero under TLS, because `/metrics` needs a client certificate and the sampler ignored the status. A store that never answers now fails the run.

## Two cores

On two cores, `smoke` failed in the test suite: 17 JVMs start together, and the C2 threads of gateways and controllers then took about
0.8 of a core for the whole run. The ten workers share one session, so they got as much as one gateway. One run per cell:

| | Receipt p99 | Gateways' cores | Violated |
|---|---|---|---|
| 54bf53e | 392 ms | 0.69 | P3 |
| 8661dc6 | Over 1% late; 948 ms | 0.79; 0.68 | P2; P6 |
| All nodes in one session, the controllers' compilers at nice 10 | 225 ms; 169 ms | 0.60; 0.56 | P3; none |
| **Gateways and controllers with C1 only** | 90 ms | 0.27 | None |

So `bench` and `demo` give those nodes C1 only on up to four CPUs. `up` does not, because its cluster may live long enough for C2 to pay.
Three later runs of `smoke` on two cores passed, with receipt p99s of 77, 99 and 115 ms.

A later violation of P6 beside other load did not recur at 7d04864. All eight runs on two CPUs of a shared machine passed; they did not alternate:

| | Receipt p99, ms | Gateways' cores |
|---|---|---|
| Defaults | 59, 62, 63, 64 | 0.55 to 0.58 |
| Beside a spinning process on the same CPUs | 87, 89 | 0.41 to 0.42 |
| `MODELPOOL_WARM_UP_LIMIT=0s` | 69, 69 | 0.27 to 0.28 |

The gateways' background warm-up takes 0.3 cores during the run. It stays on, because the latency was no better without it.

## A host that withholds CPU time

Dense runs on a shared virtual machine measure its host. With 30 to 55% of the CPU time stolen, `month-end` answered 68.5% of the receipts in time
and violated P2, P3 and P6. At c8259e7, on a machine that was touching its memory for the first time, `month-end` had a p99 of 298 ms, and
`month-end-standby` one of 117 ms and violated P3. Later runs on such machines touch the memory first, and the report shows the stolen time.

## Large payloads and TLS

The generator lagged 5.7 s on 2 MB payloads: a service's thread copied each payload up to three times, encrypted it with the JDK,
and hashed it again for the answer.

| Option | Finding | Decision |
|---|---|---|
| One shared prefix with a unique tail, and saved SHA-256 states | Not built. It makes checking free, but a server that mixes two requests' buffers would pass | Rejected |
| A unique tag and a slice of shared letters at a random offset, hashed in full | No copy until a frame is written; above 32 KiB another thread hashes, after the reply's time is taken | Chosen |
| Writing a whole body at once | Not kept: a 4 MB invoice would sit in front of replies and of later requests | 128 KiB a turn, streams in rotation, only while the socket is writable |
| A new connection for each REST request that finds none free | With TLS on a busy machine, handshakes delayed replies, which opened more connections: a lag of 6.7 s at p99 | At most four opening per gateway, the first ones before the load; 2.8 ms, on quieter CPUs |
| The hashing thread at nice 19 and the compilers at nice 10 | Lag at p99 from 4.7 to 3.3 ms, one run each, which is within the noise | Kept, because hashing 4 MB holds a CPU for 2 ms |

On two CPUs it sends 0.5 GB/s with TLS, in 4 MB requests, with a lag of 2.3 to 4.7 ms at p99 over REST and 2.4 to 2.6 ms over gRPC.
A request that waits for a connection counts as sent, so a refusal's time is an upper bound on the time from its first byte.

On many hosts the first one advances the clock once the pool has settled, which would distort recorded load. But prefetching needs
measured service times. So generators send the initial rates unrecorded until the warm-up begins.

## The black-box check on two cores

`benchmarks/promises/run.py --short` leaves out the checks with limits below a second. Its first run on two cores failed P6: after a
revocation, a model had no replica for 25 s, while the CPUs were so saturated that the load generator was 11 s late. The check and the
load are unchanged; on up to four CPUs the nodes now use the start-up caches, C1 only and no gateway warm-up. The next run passed in
143 s, with the generator still 3.9 s late.
