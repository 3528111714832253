# One request on several slots

## Problem

OCR detection of a page takes 347 ms on one thread and 148 ms on four. ONNX Runtime's helper threads belong to a session, their
number is fixed when it is created, and no option of a run changes it. A worker with 16 slots must run four such requests at once.

## Options

Only the last was built; the others were rejected from ONNX Runtime's design, without a measurement.

| Option | Cost |
|---|---|
| One session with `threads - 1` helpers | Four requests would compute on 7 of their 16 slots |
| One session with a helper for every slot | A single request would divide each operator into 13 parts on its four CPUs |
| Sessions that map one optimized file | The weights would be pages of a file that the worker has not verified |
| A session for each concurrent request | A copy of the weights and a load for each. They may take half of `memory`, and further requests share them |

- Helpers spin between operators, and `session.force_spinning_stop` ends that with the run. The worker binds all helpers to the
  union of the slots that the process holds, so it need not know which session a request has.
- A helper's tensors come from the C library, because an exception in a helper ends the process. Their memory is still sampled.
- A change of `threads` uses the reload that a promotion to `critical` has. Making it part of a replica's version would have
  added a field to every message that names one. A worker without room for the second process says so, and the replica migrates.
- Exclusive slots are planned in multiples of the threads. After a change, the remainder on each worker is released and planned
  again, as after a change of priority.

## Result

[The benchmarks](../benchmarks/README.md#real-models) have the latencies. For MiniLM the pool adds 2 to 3 ms. A page has
7.4 MB of inputs and 2.4 MB of outputs, and each hop receives a whole message before it sends it on, so the CPU times of the
client, the gateway and the worker (8, 13 and 9 ms) partly add to its latency. The goal of 1.1 times ONNX Runtime's would leave
9 ms for three hops.
