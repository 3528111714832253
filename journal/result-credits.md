# Credits for large results

## Problem

A worker sent a result unasked. If the gateway had no buffer, it dropped the result and ran the request again, and some calls
still [ended before their deadline](bugs/waiting-results-discarded.md).

## Design

A `Dispatch` carries a credit: 32 KiB, or the size of the inputs' reservation. A larger result stays on its worker, which sends
`ResultReady`. The gateway claims a buffer, in order within each connection and model, and answers with `ResultCredit`.

| Question | Decision, and the alternative |
|---|---|
| Reserve the expected size at dispatch? | No. It saves a round trip, but empty buffers would displace results for a whole service time. |
| Announce with a `Completed` without payload? | No. The attempt would end, and a worker that stalls before the transfer would not be hedged. No timeout runs while the call waits. |
| Which link returns the result? | That of the credit, a payload link. This replaced the set of models that had once returned a large result. |
| Size after conversion to JSON | Ten times the binary size, at most 80 MiB, until it is encoded. Waiting a second time while holding the result can deadlock. |
| Inputs of a waiting call | Large ones are freed, or calls could wait for each other's. The call then cannot be repeated if its worker fails. |
| A worker's memory | A model starts nothing while its held results and those of all models add up to 256 MiB. |
| Inputs that wait for such a worker fill the gateway's limit | A model's only claim may use the whole pool. Without that, 90 inputs of 1 MB and four held results of 40 MB would block each other. |

The cost: a client that reads slowly now delays its model on the workers that hold its results. It is cut off after half of a waiting
call's deadline. Accounting by client on the worker was not built.

## Result

An ONNX model that tiles its input, one worker, concurrent REST clients that pause for 100 ms before they read. One run; every result was compared.

| Gateway; worker | 16 results of 40 MB | 6 inputs of 17 MB with results of 51 MB |
|---|---|---|
| 0.4.0; new | 16 results from 24 executions | 4 results, 2 `DEADLINE` |
| New; new | 16 from 16 | 6 from 6 |
| New; 0.4.0 | 15 results, 1 `DEADLINE` | 5 results, 1 `DEADLINE` |

A worker of 0.4.0 ignores the credit, and a result of it that finds no buffer is not computed again.
