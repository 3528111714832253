# Comparing the gateway with HAProxy under TLS

Every figure of 0.2.1 was for 2 KiB requests in plaintext. The gateway's redesign needed a bar to clear, so
`benchmarks/haproxy/` gives the same load to either system: TLS and a key from the clients, mutual TLS behind, AES-128-GCM.

Figures are from 12 CPUs (10 for refusals and stalls) of a 32-core AMD EPYC machine whose other CPUs were saturated.
HAProxy is 2.6.12 with OpenSSL 3.0. **They are single runs unless a cell has several**, and runs differ by up to 30%.
"0.2.1" is 44d2798; a304d9f is the first redesign of the front end.

## Relaying 200 KB (`relay.py`)

| Requests per second | HTTP/2 or gRPC | HTTP/1.1, binary | JSON |
|---|---|---|---|
| HAProxy, one CPU | 2,814; 1,920 | 2,929; 2,279 | |
| HAProxy, four CPUs | 9,020 | 10,225 | |
| 0.2.1, one CPU | 523 | 822 | 621 |
| 0.2.1, four CPUs, of which it uses 1.3 | 1,448 | 1,532 | |

HAProxy's default buffer would have been a straw man: at 16 KiB it relays 715 and 1,534 a second, at 64 KiB 1,620 and
2,252, and 512 KiB gains nothing over the 256 KiB above. It parses no body. On one CPU a gateway shares it with its
compilers, and had only 12 s of warm-up here.

The pool's own generator was not used: it is open-loop, so finding the saturation point takes many runs. h2load cannot
check answers, and sees status 200 for a failed gRPC call, so results are counted by the bytes of the replies.

## Refusing 4 MB at three times the quota (`run.py SYSTEM refusal.json --gateway-cpus 2`)

| | Refusal p50, ms | p99 | Wait of the receipts beside it, p99 | Invoice results of 40/s |
|---|---|---|---|---|
| HAProxy, REST | 3.5; 2.6 | 21; 14 | 22; 15 | 40/s |
| 0.2.1, gRPC | 44 | 453 | 71 | 19/s |
| a304d9f, gRPC | 1.4 | 33 | 41 | 22/s |
| a304d9f, REST | 2.6 | 54 | 50 | 23/s |

HAProxy closes the connection after a refusal, so each costs a handshake, and 1 to 2% of them reached the client as a
reset. The pool's workers, four on four CPUs, served only half of the quota; that was not profiled.

## Stalls and handshake floods (`stall.py`, two CPUs)

| | HAProxy | 0.2.1 |
|---|---|---|
| Receipts in time again after a stall of 3 s | 1.0 s | 5.5 s (on the saturated CPUs) |
| After a stall of 20 s | 1.25 s | Not within 10 s |
| Bulk connections answered, of 2,000/s | 1,877; 1,930 | 663 |
| First reply of a new receipt client meanwhile, p99 | 60; 125 ms | Over 1 s |
| Connected receipt clients meanwhile, p99 | 36; 50 ms | 48 ms |

The scenario generator opens at most four connections to a gateway at a time, so it cannot cause a handshake storm. This
script has naive clients of its own.

## The production load (`run.py SYSTEM month-end-production --scale 0.1`, REST)

Four entry points with one CPU each. HAProxy has `--haproxy-buffer 1048576`, so that it can retry 99% of the receipts.

| | Receipt wait above compute, p50, ms | p99 | Receipts in time | Invoices at 90% of the bound |
|---|---|---|---|---|
| HAProxy, static partition | 6.5 | 37.5 | 99.69% | Nothing loads |
| 0.2.1 | 4.9 | 48.5 | 99.79% | 27 s |
| a304d9f | 4.2 | 29.0 | 99.97% | 24 s |

The pool's 40 workers had four CPUs and no start-up cache, and the static ones six. One HAProxy with four threads
(`--proxies 1`) shares its slot counts and should wait less; it was not run.

The first static partition answered only 80% of the receipts. Its health checks used mutual TLS, 640 handshakes a second
for the receipt workers alone, and those took the workers' CPUs. Checks are now plaintext, HAProxy keeps its idle
connections, and each proxy gets the whole receipt quota; the three changes were not measured apart.

## The workers were being measured

Three results that looked like the gateway's were the synthetic model's SHA-256. The static workers use OpenSSL's.

| Symptom | Cause | Change | After |
|---|---|---|---|
| 2,600 to 3,300 relays/s on four CPUs | Replicas below 32 MiB have no C2, and took 2.2 ms per 200 KB | The comparisons give them 64 MiB | 0.3 ms |
| 22 invoices/s of a quota of 40 | The same at 1/256 of the size: 45 ms per invoice, on CPUs shared with receipts | `run.py` uses 1/16 | 40/s |
| A new pool took 2 s for its first 16 requests of 4 MiB | The slots took 9.5 s of CPU time, the gateway's I/O 0.4 s. They hashed in profiled code, and contended for its counters | The replica's warm-up compiles the intrinsic | 0.17 s in the slots |

## Release 0.3.0

At 7a4fe86, on 9 or 18 CPUs of the same machine while the others were busy. `relay.py` now waits until the compilers are idle, and
has 8 workers and 96 requests in flight: 6 workers' links loaded four I/O threads unevenly (5,850 and 7,420/s).

| | modelpool | HAProxy | Goal |
|---|---|---|---|
| 200 KB requests/s on one CPU, gRPC | 3,523; 3,176 | 2,341; 1,754 | HAProxy's |
| The same, REST | 3,553; 3,556 | 2,387; 2,196 | |
| On four CPUs, of which 3.5 were busy, gRPC (the second run at e07c0b6) | 7,980; 7,041 | | Three times HAProxy's one |
| The same, REST | 8,338; 8,635 | | |
| Receipt wait above compute, p50 and p99, ms | 3.3, 9.4 | 5.9, 35.1 | Half of HAProxy's |
| Receipts in time in that run, % | 99.996 | 99.72 | |
| Refusal of 4 MB, p99, gRPC, ms | 4.5 (before 7a4fe86); 5.3; 4.6 | | 10 |
| The same, REST | **11.0** (before 7a4fe86); 9.9; **10.2** | | 10 |

- HAProxy was slower than on a quiet machine (2,450 to 2,700/s), so the gateway's four CPUs are 2.6 to 3.2 times that figure. HAProxy's own four reach 8,400 to 9,300.
- The wait is one run each of `month-end-production --scale 0.1` over REST, with two CPUs for each of four entry points. The earlier
  29 ms had one CPU each, slow hashing and an earlier front end; these were not measured apart.
- A refused REST body is still sent and decrypted. In those runs the generator's own lag had a p99 of 3.2 to 4.0 ms, and it
  and the gateway each waited for a CPU 6 to 9% of the time. The refusal's p50 is 1 ms.
- A later run on one CPU, at e07c0b6 with no HAProxy beside it, gave only 2,630 and 2,317/s. In three alternating turns on shared CPUs that commit took
  413 to 507 µs per gRPC request and 7a4fe86 431 to 498, so the machine is the likely cause. The margin needs a quiet machine.
- `h2load` twice ran into the time limit of a series: once against HAProxy, and once in a series of both systems. `relay.py` has no timeout for it.
- At e07c0b6, 0.1 to 2 MB receipts beside a surge of invoices missed nothing, with a p99 of 55 ms against 40 before it (one run).
