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
