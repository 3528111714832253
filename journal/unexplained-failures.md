# Unexplained failures, loosened tests and missing runs of 0.3.0

What was run for each, and what remains. The new runs had three CPUs of a shared 32-core virtual machine.

## The tests on two cores

`bin/test` at 758b3c5, as root with the tools of `.ci/run`: in 68 minutes, none of the 2,427 tests before `BenchTest` and `HostTest` failed.
`HostTest` passed too. `BenchTest`'s `smoke` scenario **failed**, while another build shared its two CPUs; it was not repeated on idle ones.
All 41 skipped tests were expected failures, so no assumption skipped one. Without root, real partitions and full disks stay untested.

At 076773d, the 39 test classes that had changed since, except system tests, passed on one CPU.

## Failures without an established cause

| Failure | What was run | What remains |
|---|---|---|
| [One dense `policy-change` run collapsed](stall-recovery.md#a-stall-of-the-whole-machine), seed 3 | Nothing new; it needs the whole machine. Four earlier repetitions passed, and a forced stall gave the same signature | Unexplained: only its summary was kept. One effect of a stall, [needless replicas](bugs/late-reports-taken-for-surge.md), is fixed |
| [Black-box runs on a busy machine had late replies](independent-check.md#runs) | Nothing new; they need 10 CPUs. Seeds 23 and 24, which failed in runs 16, 20 and 21, passed on a quiet machine as runs 24 and 25 | Seeds 26, 27 and 37 of `run.py` and seed 1 of `deployed.py` were not repeated. The generator's lag does not cover every late reply of runs 21 and 22 |
| [`smoke` violated promises on two cores](benchmark-harness.md#two-cores) | Eight earlier repetitions passed | The one violation of P6 beside other load is unexplained. On up to four CPUs, `bench` and `demo` still use only C1 |
| The receipt p99 rises in single seconds, most often in [second 0](dense-release-0.3-final.md) | Only the source was read. `LocalRun.driveCluster` starts its CPU, resource and store samplers in the generator's process after the warm-up, so their code first runs around second 0 | That is a candidate, not a measured cause. It cannot explain later seconds |
| [`train` failed once](admin-latency.md#train) | One more run, on one CPU at 3bd8f5d, succeeded in 84 s | Unexplained |
| [A 3 s dense run violated P2 and P6](dense-release-0.3-final.md) | Nothing; stolen time cannot be injected | The host withheld 18.5 cores, which is outside P2's assumptions |

## Loosened limits and conditions

| Test | Now |
|---|---|
| `QuotaAccuracyTest` | The distant gateway has its limit of 3 points again, and all but seven experiments that of 0.1. An expected failure demands 0.1 of [those seven](bugs/distant-gateways-refuse-within-quota.md) |
| `QuotaLoanTest` | Four of five rates have 0.1 again; an expected failure demands it of the fifth |
| `PlannerDemandTest` | 1 s again on a machine with idle CPUs. The case with 1.25 s simulates a machine that starts only 80 processes per second |
| `PlannerPropertyTest` | It accepts a `blocked` rollout only if no worker has room for the new version |
| The TLS runs of `HostTest` and `BenchTest` | Their deadlines have been 10 s since they were written, and stay. They check protocols and reports; no test checks a deadline under TLS with these payloads |
| `run.py --short` | **Not restored.** On up to four CPUs it still [disables the warm-up and C2](benchmark-harness.md#the-black-box-check-on-two-cores); no two CPUs were free to try the defaults. With more CPUs it uses the defaults |

The TLS scenario was tried with deadlines of 180 ms and 2 s at 3bd8f5d, once per protocol, on one CPU. gRPC passed with a receipt p99 of 173 ms.
REST had 82% of the receipts in time, and the proxy 21%, with the generator waiting for the CPU 76% of the time. That says little about two CPUs.

## Runs that were missing

| Run | Result |
|---|---|
| `cache_files.py` at 3bd8f5d, on one CPU | 36 of 36 cases pass, and 6 of 6 with `--paused`. Three cases of the `process` runtime had 33 `MODEL_FAILED` without a failed replica. The script keeps no messages; they fit the refusal of inputs that are still running past their deadline |
| The Java client under faults, workers that are not root, memory limits and canaries | A model-run black-box test found no wrong result in 174,393 requests |
| The deployment steps, with the unit's command, user and capabilities but without systemd and its resource limits | Passed in a model-run black-box test of the operator's tools, as did a rotation of the authority and the expiry of certificates |
| S3 over HTTPS, with a credentials file | That test passed 12 scenarios, with SeaweedFS behind a TLS server |

Not run here:

- **No means:** separate machines, and so real partitions between them; the image and Kubernetes, for lack of a container engine; the unit under systemd; Amazon S3.
- **Too few CPUs:** `upgrade.py`, a soak after 6acad0a, and black-box checks of `burn` mode and CPU isolation.
- **No time:** XFS and Btrfs, and mutations for the checks of keys, canaries, right answers and cached files.

`bench` still cannot detect a quota excess below rate × latency.
