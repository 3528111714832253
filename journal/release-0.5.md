# Measurements for 0.5.0

Every run is listed. Each series ran on a fresh virtual machine with 32 AMD EPYC CPUs and 128 GiB, whose host had other tenants. *Stolen* is the mean and the peak of the cores that the hypervisor withheld.
Each commit ran with its own benchmark code, after `bin/modelpool train`, and the commits took turns. 64 GiB of memory were written once beforehand, because the first touch of a page is slow on these machines.
In a trial of `month-end` without that, on another machine, 5 and 19 cores were stolen and both runs violated P2 and P6.

## `month-end --tls`

`benchmarks/dense/run.py month-end --tls --seed N`. d58caf23 is 0.4.0. No run violated a promise.

| Commit | Seed | Stolen | Receipt p99; worst second, ms | Receipts in time | Ramp, s | Invoices/s in seconds 23 to 26; 28 to 62 | Small models in time; p99, ms | Goals of 6 | Cores of all processes | Peak PSS, GiB |
|---|---|---|---|---|---|---|---|---|---|---|
| d58caf23 | 101 | 0.0; 0.1 | 38.0; 58.3 | 100% | 9 | 5,028; 5,235 | 100%; 33.7 | 6 | 16.9 | 41.4 |
| 622667d5 | 101 | 0.0; 0.1 | 35.1; **81.7** | 100% | 4.0 | 5,208; 5,233 | 100%; 34.2 | 5 | 15.5 | 48.9 |
| d58caf23 | 102 | 0.0; 0.0 | 37.0; 56.5 | 100% | 9 | 5,015; 5,237 | 100%; 34.1 | 6 | 16.4 | 40.9 |
| 622667d5 | 102 | 1.6; 21.3 | **82.7**; **165** | 99.992% | 5.5 | 5,209; 5,221 | 99.89%; 136 | 4 | 16.3 | 48.3 |
| d58caf23 | 103 | 2.1; 5.2 | **43.4**; **105** | 99.9996% | 12 | **4,200**; 5,207 | 100%; 45.1 | 3 | 18.0 | 41.1 |
| 622667d5 | 103 | 2.8; 5.7 | **41.6**; **83.5** | 100% | 6.2 | 5,129; 5,195 | 100%; 54.5 | 4 | 18.0 | 48.5 |

Bold figures miss their goal. The worst second is second 18, when the workers fail, except for the 165 ms at second 64. A gateway used 251 to 276 µs per attempt in 0.4.0, and 255 to 279 µs now.

- **Better:** the ramp takes about half as long, and 16,000 to 19,000 invoices were refused within their quota, against 24,000 to 30,000. 0.4.0's benchmark gives the ramp in whole seconds.
- **Worse:** the only run of 622667d5 on a quiet host missed the goal of 70 ms for the worst second, which 0.4.0 met in both of its quiet runs. The cause was not measured. The fault now comes while the loads of the surge end.
  The memory is 7.5 GiB higher, and the warm-up takes 54 to 61 s instead of 34 to 47.
- The ramps of 4.7 to 6.0 s that were seen after f599e4d3's 4.1 s did not recur on the quiet host: it took 4.0 s there, and 5.5 and 6.2 s in the runs with stolen time.

## `month-end-tight-cpu`

`benchmarks/dense/run.py month-end-tight-cpu --seed N`, on another machine. At most 0.3 cores were stolen in any second. Both commits improved from pair to pair, so the machine's speed probably changed.

| Commit | Seed | Receipts in time; p99; worst second, ms | Fraud scores in time; p99, ms | Small models in time | Ramp, s | Invoices/s in seconds 28 to 48; 55 to 70 | Goals of 8 | Violated | Cores of all processes | Peak PSS, GiB |
|---|---|---|---|---|---|---|---|---|---|---|
| d58caf23 | 111 | 33.7% | 14.1% | 71.6% | Never | 186; 160 | 0 | P1, P2, P6 | 21.2 | 19.8 |
| f8535267 | 111 | 99.998%; **62.3**; 116 | 99.93%; **34.6** | 99.17% | 31.1 | **4,156**; 5,313 | 5 | None | 19.8 | 19.7 |
| d58caf23 | 112 | 49.8% | 29.8% | 77.4% | Never | 391; 411 | 0 | P2, P6 | 21.1 | 19.2 |
| f8535267 | 112 | 99.999%; **51.3**; **121** | 99.97%; 23.5 | 99.51% | 16.8 | 4,800; 5,427 | 6 | None | 16.8 | 19.5 |
| d58caf23 | 113 | 92.9% | 79.6% | 99.60% | Never | 1,616; 1,355 | 1 | P2, P6 | 19.9 | 18.1 |
| f8535267 | 113 | 100%; 42.6; 96.8 | 99.99%; 17.8 | 99.78% | 10.9 | 4,945; 5,430 | 8 | None | 17.1 | 19.5 |

Bold figures are the goals that f8535267 missed. 0.4.0 has no p99, because over 1% of its requests had no result in time. A gateway used 259 to 276 µs per attempt in 0.4.0, and 269 to 289 µs now.

## Real models

These ran on the same machine, after each run of `month-end-tight-cpu`. The five workloads ran at the same time, each on six CPUs of its own: one for the load generator, the controller and the store, one for the gateway, and four for a worker with four slots.
They shared the processor's caches and possibly its physical cores. Requests were gRPC without TLS, with 32 in flight for the first two models and 12 for the others. Every result was compared with a reference, and none was wrong.

Each cell has the three runs in order. A run's figure is the median of three measurements of 4 s at saturation. The CPU time is that of the gateway, the worker and the model, without the JIT compilers. The ratio divides it by the model's CPU time in one process, at a batch size of 1.
The low rate is 200 requests/s, but 30 for MiniLM and 20 for the image model.

| Model | Commit | Requests/s | CPU µs per request | Ratio | Median at the low rate, ms | p99 at the low rate, ms |
|---|---|---|---|---|---|---|
| Trees | d58caf23 | 10,554, 12,057, 14,094 | 318, 281, 250 | 3.14, 3.86, 3.47 | 1.71, 1.07, 0.66 | 2.3, 1.6, 1.0 |
| | f8535267 | 22,097, 22,377, 23,522 | 166, 166, 159 | 1.94, 2.18, 2.17 | 0.88, 0.83, 0.65 | 2.9, 3.2, 1.1 |
| Perceptron | d58caf23 | 11,073, 10,960, 14,886 | 277, 277, 221 | 5.89, 5.42, 4.77 | 1.14, 0.84, 0.62 | 1.6, 1.3, 1.1 |
| | f8535267 | 28,745, 26,206, 27,584 | 120, 133, 126 | 2.53, 2.71, 2.68 | 0.73, 0.69, 0.58 | 1.2, 4.2, 1.0 |
| MiniLM | d58caf23 | 202, 240, 317 | 20,606, 17,333, 13,335 | 1.22, 1.46, 1.22 | 18.7, 14.6, 14.2 | 34, 23, 24 |
| | f8535267 | 302, 283, 290 | 13,530, 14,864, 14,530 | 1.19, 1.24, 1.22 | 14.2, 14.9, 12.4 | 22, 29, 21 |
| Image (PP-OCRv4) | d58caf23 | 184, 193, 213 | 24,174, 22,444, 20,159 | 1.85, 2.07, 1.78 | 23.6, 18.9, 16.2 | 33, 48, 24 |
| | f8535267 | 206, 269, 221 | 21,051, 16,555, 19,799 | 1.82, 1.34, 1.70 | 16.4, 17.1, 16.3 | 22, 31, 26 |
| Python program | d58caf23 | 942, 1,210, 1,209 | 2,349, 1,725, 1,761 | 16.4, 15.1, 12.9 | 1.87, 1.24, 1.08 | 5.3, 4.6, 4.6 |
| | f8535267 | 5,738, 4,113, 5,874 | 528, 691, 566 | 4.64, 4.28, 4.55 | 1.13, 1.11, 1.01 | 2.4, 3.4, 3.3 |

By the medians, trees serve 1.9 times as many requests as in 0.4.0, the perceptron 2.5 times, and the Python program 4.7 times. The ranges of MiniLM and of the image model overlap, so no gain is shown for them.
The trees' p99 at the low rate was worse in all three pairs, and the perceptron's in one.

## Not run in these series

`month-end-production --scale 0.25`, and `month-end` against 505fc5c.
