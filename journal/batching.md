# Joining the rows of queued requests

## Problem

A perceptron computes 10,300 rows per core-second at batch size 1 and 96,000 at 128; a tree ensemble 9,000 and 24,900. Release
0.4.0 used 3.8 times their in-process CPU time. [The scheduler](executor-interface.md) could form batches, but nothing joined
tensors, and gateways kept worker queues too short for a batch to form.

## Joining and splitting

`BatchJoiner` wraps any model, so ONNX and programs share it. The worker compares only the encoded headers
(`TensorBatch.countJoinableRows`), and each batch says whether it may be joined, so a change of the policy needs no reload
and cannot race with a batch that was formed under the old one.

| Question | Chosen | Rejected |
|---|---|---|
| When is an output split? | If each part has the shapes and parameters of a request of the same layout that ran alone. That costs one run per layout and replica | Comparing the first dimension with the number of rows. A constant of four elements in a batch of four, or a transposed square, passes that |
| A joined run fails | Every request runs alone | Bisection saves runs, but only for models whose clients often send bad inputs |
| Requests with different numbers of rows | Not joined | A pairwise rule could not bound the sum of the rows |
| A batch crashes or overruns | Gateways repeat its requests with `unbatched`, outside the retry budget | Repeating them as usual puts them in one batch again, and two crashes fail a request |

## Queue depth

A gateway measures a worker's queue in units of the mean batch size that replies report. The limit of a shallow queue is at
least two batches, so the size doubles until the worker's limit stops it. Requests that cannot be joined keep a mean of 1 and
a short queue. Counting `max_batch_size` virtual slots instead would have underestimated their wait 32-fold.

Three things failed on the way, all in virtual time (`BatchRoutingTest`, `PlannedReserveTest`):

| Symptom | Cause | Fix |
|---|---|---|
| A healthy replica was put on probation | Each of the 16 members of one long batch reported it as late | One member in `batch_size` reports, and the time is scaled by the size |
| A planned reserve of 8 slots answered 32% of 3,000 requests/s, and never recovered | The oldest request had time only for a batch of one or two. Small batches kept the queue long, so the next one had no more time | The head is refused if it would also leave the requests behind it too little time. Then 100%, with a p99 of 123 ms for a budget of 180 |
| The same, before that fix | Wrong guess: that a gateway's estimates for a critical slot drift, because the slot is never without one of its attempts | None. Taking the worker's report after each batch left the p99 as it was and caused up to 4.7 times the refusals, so it was removed |

Requiring twice a batch's expected time before every deadline, so that a slow one could always be repeated, made requests expire
in an overload. The limit is now half of a request's whole time at the worker.

## Clients with many requests in flight

A closed loop keeps a constant backlog, which admission took for a sustained overload once it exceeded a 256th of the
deadline. Raising that limit [leaves a standing queue](overload-control.md) in a real overload. Tolerating a sixteenth until
the overload begins raised the p99 of a mild one in `LocalityTest` to 238 ms, where the test allows 122. So the wait is tolerated only if the
backlog has not grown beyond its peak in the first half of the interval, which an open-loop overload always does.

## `plan`

`BatchedPlan` treats a full batch as one Poisson arrival, and adds one execution for the time in which it fills. Four plans
against the production router, after the loss of a tenth of the replicas:

| Requests/s; ms per further row; budget | Slots; batch size | Predicted p99 | Measured p99 |
|---|---|---|---|
| 3,000; 1; 180 ms | 8; 32 | 167 ms | 123 ms |
| 3,000; 4; 120 ms | 33; 8 | 120 ms | 115 ms |
| 500; 2; 180 ms | 4; 8 | 152 ms | 75 ms |
| 10,000; 0; 180 ms | 11; 32 | 100 ms | 60 ms |

## Beside Ray Serve

Ray Serve 2.54 with `serve.batch` (64) and direct ingress, against the pool with `max_batch_size: 128` over gRPC. Both had the same
three CPUs, one after the other, and a C++ load generator on a fourth, which is not part of this repository. The pool gave one of
its CPUs to the gateway. Medians of three runs, with 160 requests in flight for Ray and 512 for the pool; no answer was wrong.

| | Pool, requests/s | Ray Serve | Ratio (goal) | CPU µs: gateway + worker + model | Over in-process | Without batching |
|---|---|---|---|---|---|---|
| Perceptron | 53,900 | 8,500 | 6.3 (5) | 15 + 10 + 17 | 0.51 | 1.72 |
| Trees | 30,800 | 7,000 | 4.4 (3) | 16 + 9 + 55 | 0.73 | 1.66 |
| Plain Python | 10,900 | 6,900 | 1.6 (2) | 17 + 10 + 168 | 1.15 | 2.34 |

- The Python model takes 160 µs per row, batched or not, so two slots cannot exceed 12,500 requests/s, or 1.8 times Ray's.
- With five CPUs, in an earlier build, the ratios were 3.7, 4.0 and 1.7. The perceptron stayed near 50,000 requests/s, because
  the gateway's one CPU was nearly saturated while the worker's were half idle.
- Without batching, MiniLM costs 1.01 times its in-process CPU time (0.72 to 1.07), and OCR detection of 224 x 224 pixels 1.19.
- At 200 requests/s the perceptron's p50 is 0.62 ms above that in-process; Ray's is 0.94 ms above.

## ONNX Runtime's arena and memory patterns

They do not pay beside `TensorHeap`. Median µs of `OnnxModel.runInference` in two runs each, on a shared machine:

| | As built | Memory patterns | Patterns and arena | Without the allocation hook |
|---|---|---|---|---|
| Identity | 10.5, 11.0 | 10.2, 11.1 | 10.7, 10.8 | 9.4, 9.4 |
| Perceptron | 91, 88 | 104, 88 | 90, 87 | 85, 80 |
| MiniLM, 32 tokens | 12,600, 11,700 | 11,600, 13,200 | 13,200, 13,000 | 11,700, 13,100 |
| OCR detection, 224 x 224 | 16,700, 18,200 | 15,800, 16,900 | 18,700, 17,900 | 18,400, 18,100 |

Of the identity's 10 µs, 22% are ONNX Runtime's, and no Java method has over 3%. Reusing names and run options, and reading a shape
in one call, preceded this table and was not timed by itself.
