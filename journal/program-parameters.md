# Parameters between callers and programs

## Problem

A request's `threshold` never reached its program, which answered with its default and status 200. MLServer selects its codecs by
`content_type`. A program's own parameters were dropped too.

## Decisions

| Question | Choice | Alternatives |
|---|---|---|
| Where they travel | As records at the end of the tensor batch, in the form of output names. A gateway of 0.4.0 skips those in a result, and routing, hedging and repeats need no change | Fields of `Dispatch` and `Completed` would put up to 64 KiB of each waiting request on the heap, and pass through every layer of routing |
| A worker of 0.4.0, which would take the records for names | The gateway cuts them off. If the runtime is `process` and there are parameters, it treats the attempt as lost instead, so that another replica is tried | Cutting them off there too gives the wrong answer again. A made-up `Completed` would have a clearer message, but would count as a sign of life of the worker |
| Parameters that cannot pass: too large, or with an unpaired surrogate | The gateway sends the error in their place, and only a program's runtime raises it | Refusing at the gateway breaks requests to ONNX models, which 0.4.0 served. The gateway cannot go by the runtime, because a rollout may have two |
| The caller's `id` | The last record, outside the checksum that recognizes an input that has crashed a replica | Inside it, every retry with a new id would crash further replicas. As the program's `id` it would not detect a stale response, because callers repeat ids |
| A program returns `digest` or `worker` | The pool's value replaces it | Failing the request breaks programs that echo their parameters |

Parameters are inside that checksum, because one of them may be the cause of a crash. `timeout` is not passed on, as it differs between retries.

A JSON request with parameters for the model is parsed once more after its admission, so that a waiting request holds none on the heap.

A real pool with a gateway of 0.4.0, and then with such a worker, behaved as the table says.
