# Pipelines

## Problem

Reading one receipt of 68 kB took 20 calls and 43 MB of tensors from the client, with no deadline over the whole.

## Who makes a model's call

| Option | Why not, or why |
|---|---|
| The program calls a gateway with a token | A process gets a credential, and the deadline, the budget of attempts and cancellation must travel in it or be trusted |
| The worker runs a child that it holds itself | It saves the tensors two hops, but bypasses the quota and the gateway's check of the approval |
| **The gateway that has the parent** (chosen) | The call returns on the dispatch link and becomes an ordinary call. The sender, the budget and the tree of calls are objects of one thread |

Large inputs wait for admission and for a buffer of the gateway's budget, like a client's, and then use a payload link. A result's buffer is
released once the link to the parent's worker has written it ([at first when it was queued](bugs/child-results-outside-budget.md)).

## Waiting without a slot

The batch leaves its slots and later queues like a preempted one. It keeps a thread and an interpreter, so the worker adds a thread
before it frees the slot, up to what the process says it can hold. The gateway stops the parent's timeouts and stops counting its
slot, and probes it again once the last result is sent.

The service time then leaves the wait out, so a replica that was full of waiting parents looked idle to the worker's estimate and to the
leader. The worker now estimates the wait for a vacancy, and reports the wait as the slot time that takes the same part of the replica.

## A lower priority

A standard pipeline may call a critical model. A second scheduling entry for the same process would rank such calls exactly, but their
suspended batches could take all of its threads, and a stopped thread of ONNX Runtime continues on the CPUs of the others. Instead a lowered
attempt uses only shared slots, a replica has the lower rank while all of its competing work is lowered, and a lowered batch of a replica with
exclusive slots is refused when it is preempted. The first rule for that rank [hung a worker](bugs/lowered-rank-preemption-loop.md).

## A critical pipeline in a surge

Five workers on three CPUs of a busy machine served a critical pipeline at 50 requests/s, with a deadline of 180 ms. It called a critical model of 25 ms twice at once,
and then once more. A bulk model jumped from 25 to 300 requests/s, beyond its capacity. Every result was checked.

| Phase | Results | p50; p99; longest, in ms |
|---|---|---|
| The first 20 s of all processes | 935 of 985 | 60; missed |
| Quiet | 737 of 737 | 55; 59; 68 |
| Surge | 764 of 764 | 55; 68; 73 |
| Surge, with one worker paused | 1,025 of 1,025 | 55; 60; 68 |

The misses at the start were not investigated. The JVMs were new, and each further interpreter is forked by the first request that needs it.

## The receipt

PP-OCRv4 as published takes and returns floats: 7.4 MB for the page, and about 25 MB in all for one receipt of 20 texts, which pass
the gateway twice. CPU ms per receipt with one slot, before the adapter stopped copying large outputs:

| Detector and recognizer | The pipeline's interpreter | Worker | Gateway | Supervisors and monitors |
|---|---|---|---|---|
| 602 (593 in one process) | 42 (22) | 58 | 40 | 42 |

Normalizing and taking the likeliest character inside the graphs would remove most of these bytes. The example keeps the published files,
because that is how a user starts.
