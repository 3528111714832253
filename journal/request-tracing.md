# Why a request was slow

Metrics showed that a request was late, but not where. The router already knew the worker, the attempts and the queue and
model times, so each reply now carries them.

| Choice | Reason |
|---|---|
| Parameters in results, headers in other replies | tritonclient exposes no headers, and a failure has no parameters. |
| No trace on a refusal | It has no worker, and a flood repeats one encoded refusal. |
| `gateway_us` is the remainder | The three times then add up to the total. It includes the links and earlier attempts. |
| `Result.getTrace()` reads it from the list of outputs | A third record component would break callers' record patterns. |
| One span, created at the reply with the arrival's time | A waiting call holds no span. Child spans for queue and model would need start times that the worker does not report. |
| 1% of calls without a `traceparent` are sampled | The SDK's default is all of them: 10,000 spans a second at month-end. |
| The JDK's HTTP client sends the spans | The default sender brings OkHttp and Kotlin's library. OTLP over gRPC is therefore not tested. |
| The access log has a rate limit per model | With one limit, invoice refusals would hide the late receipt that the log is for. |

End to end, the cost was below the noise of a busy machine (25%), so the listeners were timed in a loop of 2 million calls:
the calling thread's CPU time, three runs, 1% sampled, with spans sent to a local mock. The exporter's thread is not counted.

| ns per call | Result | Refusal |
|---|---|---|
| Access log | 11, 54, 39 | 58, 81, 95 |
| Spans | 128, 221, 149 | 210, 195, 225 |

Together that is under 1% of a result's 48 µs. In a flood of gRPC refusals at 6 µs each, spans take 3 to 4%, above the goal of 2%.
