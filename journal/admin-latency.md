# The latency of admin commands

With 400 workers and 2,000 models, `status`, `describe` and `apply` must finish within 1.5 s, and status queries must not starve the leader. All figures are from a 32-core machine that other work kept busy, so only those of one table are comparable.

## The command

A class-loading log of `status` showed that the request was a small part. Of 0.83 s, the JVM took 0.19 s, picocli 0.2 s, Jackson 0.13 s, and the TLS set-up of the HTTP client 0.2 s, also without TLS, because it loads the JDK's trust store. The JVM cache was recorded from one `apply` without TLS, and only for users who knew `modelpool train`.

Medians of 7 alternating runs, one worker, 2,000 models, TLS, load average 50:

| Version | `status`, wall and CPU seconds | `apply` without a change |
|---|---|---|
| 54bf53e, no cache | 2.67, 3.56 | |
| 54bf53e after `train` | 2.05, 3.03 | 2.11, 3.31 |
| A cache from 13 commands over TLS, one compiler thread, a smaller reply | 0.95, 1.54 | 1.30, 2.35 |
| Also Jackson and TLS initialized while the arguments are parsed (**chosen**) | 0.84, 1.57 | 1.26, 2.35 |
| Also a training pool of 1,000 models instead of one | 0.83, 1.57 | 1.26, 2.32 |

JVM options, each alone, medians of 9 runs of `status --help`:

| Option | Wall, CPU seconds | |
|---|---|---|
| None | 0.52, 1.02 | |
| `-XX:CICompilerCount=1` | 0.38, 0.61 | **Chosen**; 2 threads did not speed up `apply` |
| `-XX:-AOTReplayTraining` | 0.43, 0.73 | Avoids the same compilations |
| `-XX:-AOTClassLinking` | 0.44, 0.77 | |
| No bytecode verification | 0.46, 0.97 | The guess was that picocli's classes would then be cached. They still are not |

A cache fits one JDK build, so the archive cannot ship it. The first client command therefore starts a training run in the background. That run needs no cluster, only a controller inside the training process.

## The leader

`GET /v1/status` built a JSON tree of every replica on the thread that plans and renews leases, once for each caller. Now that thread only copies the planner's state, and the HTTP port has a thread of its own. `LargeQueryQueue` runs one such query at a time, in a fifth of the time at most, and callers that wait share the reply. Caching replies would be simpler, but a caller could then read a status from before its own change. The gains of these changes were not measured separately.

The leader's first lookup in the store loaded a whole HTTP and TLS client, so a new leader now makes one at once.

## At full size

`python3 benchmarks/admin/run.py --tls`: 400 workers, 2,000 models, 1,200 replicas, no inference traffic. One run of each commit, with the range of 5 repeats in seconds. The machine was 65 to 85% busy on average, builds included.

| | b9a333d | bd377eb, with the leader's first lookup |
|---|---|---|
| `apply`, 2,000 new digests, once | **1.86** | **1.78** |
| `apply`, one line | 1.06 to 1.28 | 1.21 to **1.56** |
| `status` while the replicas load | 0.92 to **1.95** | 0.80 to 1.23 |
| `status` | 0.70 to 1.02 | 0.93 to 1.21 |
| `describe` | 0.71 to 0.82 | 0.79 to 0.92 |
| `apply`, one line, while 32 callers poll the whole status | 1.07 to 1.34 | 1.20 to 1.47 |
| `status` meanwhile | 1.27 to 1.48 | 1.13 to **1.60** |
| The leader meanwhile: cores, replies/s | 1.78, 123 | 1.99, 127 |

The first `apply` still misses the goal, and the early lookup gained no more than the noise. It takes 1.8 s with one worker too, against 1.26 s for an unchanged file, so the rest is probably the store's 2,000 lookups and the controllers' cold code rather than the number of workers. The leader's CPU use was not profiled; each poll opens a new TLS connection, and handshakes are not paced.

## `train`

It had failed once for an unknown reason. Eight runs at the lowest priority all succeeded, but one took 168 s, and the worker had 90 s to exit and assemble its cache; that is now 10 minutes. Its nodes and its `apply` also took `MODELPOOL_CONTROLLERS` and other options from the environment, which would have sent the training pool to the user's cluster. Neither is proven to be the cause of that failure.
