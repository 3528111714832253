# A real OCR model beside a surge

The other benchmarks use the synthetic runtime, whose requests all cost the same and allocate nothing. In 0.2.1 a real OCR
model lost both pinned replicas within 0.3 s, because every new input shape kept memory, and a reserve planned from the
mean service time missed its budget. `benchmarks/onnx/surge.py` checks whether the isolation holds for real models.

## Method

- PP-OCRv4 recognition is critical, with a deadline of 180 ms. Its inputs are 128 rendered receipt lines of 69 widths, from
  136 to 504 pixels; a median reply has 0.7 MB. MiniLM is bulk, with 8 to 128 tokens, and jumps from 32 to 384 requests/s,
  which is more than the shared slots can serve.
- Four workers have two CPUs each, and one gateway has two. Every link uses TLS. Arrivals are Poisson and open-loop.
- The reserve and `memory` come from `measure --json` on 24 other lines, and `plan --profile`. At 60 requests/s that gave 3
  slots on 3 replicas, and at 100 requests/s 4 slots on 3; `memory` was 68 to 74 MiB.
- A round sends the same OCR requests at the same times for 20 s without the surge, and then with it. Both phases pause the
  worker with the most exclusive slots for 5 s. The schedules are paired because the p99 of 1,200 requests rests on 12.
- Every result is compared with ONNX Runtime's in Python, after its phase.

The 12 CPUs were otherwise idle, but the rest of the machine was saturated.

## Results

OCR p99 in milliseconds. Each pair is a round, without and with the surge.

| Build | OCR requests/s | No fault, no surge | Rounds | MiniLM results/s in the surge |
|---|---|---|---|---|
| 8a7f866 | 60 | 51.5 | 57.3, 57.4; 60.7, 58.7 | 355 to 358 |
| Between the two | 60 | 54.6 | 56.3, 55.2; 53.2, 56.3; 55.9, 58.2 | 337 to 349 |
| Between the two | 100 | 83.0 | 65.1, 63.0; 71.3, 63.2; 62.1, 62.5 | 231 to 262 |
| 156e5ed | 60 | 65.7 | 66.1, 65.5; 63.0, 61.1; 63.6, 60.2 | 302 to 334 |

In 11 rounds the surge changed the p99 by -8.1 to +3.1 ms, against a goal of at most +10. Every OCR request got a result,
the slowest of a round after 122 ms in the three runs that recorded it. No result was wrong, no request lost and no replica
killed. Nothing in the pool had to change.

## What this does not show

- Only a run's first surge loads MiniLM replicas; they stay for the later rounds. Nothing is evicted.
- The reserve's exclusive slots are only 45 to 65% busy, because a pool this small cannot lose a worker otherwise.
- `plan` predicted a p99 without failures of 48 to 64 ms. At 60 requests/s the client saw 1 to 7 ms more: the default
  `--round-trip` of 1 ms does not cover such replies, whose median time outside the model was 7 to 10 ms with this Python
  client. At 100 requests/s the prediction was 53 ms and the first phase had 83 ms, with 31 ms of queueing at the p99 and
  slower executions than the later phases. I did not find out why. For large tensors, set `--round-trip` to the difference
  between the latency and the service time that `measure` prints.
