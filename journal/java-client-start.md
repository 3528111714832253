# The first second of a Java client

A new process that went from nothing to 3,000 requests/s missed 190 deadlines in its first second
([java-client-failover.md](java-client-failover.md)). `benchmarks/gateway/ClientStart.java` reproduces it: on two CPUs of a
busy VM, most of the first 3,000 calls missed 180 ms. The connection was already open. The interpreted path cannot keep up
with the rate, so a queue builds on the I/O thread.

| Option | Why not, or why |
|---|---|
| Load the protobuf classes in `build()` | Done before; it does not reach HTTP/2, TLS or the compiler. |
| A server inside the client | A library would open a port and need a certificate for the TLS path. |
| Calls for a model that does not exist | They count as invalid requests at the gateway, need a key, and leave the result path cold. |
| Calls to the health method `ServerLive` (chosen) | The same connections and code but for the path. No key, quota or metric is touched, and released gateways answer it. |

`build()` sends 200 rounds of 16 calls, for 2 s at most, once per process. Three runs each, alternating, on two CPUs of the
busy VM; the last row is a later `run.py client-start` at 07b8133.

| | `build()` in s | Calls of 3,000 without a result | With TLS |
|---|---|---|---|
| No warm-up (54bf53e) | 1.0 to 1.2 | 2,818, 2,071, 2,395 | 2,119, 2,625, 2,822 |
| Warm-up | 3.1 to 3.3 | 0, 0, 0 | 849, 866, 1,876 (the gateway was cold too) |
| Warm-up, warm gateways | 2.6 to 2.9 | 0, 0, 0 | 1,953, 0, 0 |

Every warm-up on those CPUs seems to have ended at the time limit, and with TLS that was not always enough.
`setWarmupLimit` raises it. The command line sets it to zero.
