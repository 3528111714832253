# Where the time goes at full size

## The question for many machines

`ledger-scale` offers 100,000 requests and 2.2 GB of inputs a second. One machine of 32 cores can run a quarter of it at most,
and there the generator, the proxies, the gateways and 45 workers share their CPUs. It cannot show which role saturates first
at full size, what 24 gateways cost one another, or how long the loads of a lost zone take when they cross a network.

Two questions were left after the first three runs. Why did the leader take 5.5 s for a change with 36 gateways and 180 workers, which one machine cannot hold
under this load? And do the promises hold when a zone is really cut off, or loses its power, instead of being paused? The first needs the full size with a profiler
in each controller. The second needs only the smallest pool that has three zones of several workers, with a core for each slot.

## Set-up

`modelpool host ledger-scale --compute wait --size-scale 1/256`, with 180 workers, 24 gateways, 50,512 models, 30,000 tenants, TLS and proxies.
It ran on 142 virtual machines with 716 AMD EPYC cores: 90 of four cores with two workers each, 24 of six with a gateway, 24 of eight with a generator and
three proxies, three controllers and the store. Partitions were pauses. Each figure is from one run.

These machines are part of the result. Their traffic goes through user-space tunnels on their own cores, the least round trip is 2 ms, their speeds
differ by up to 2x, and the hypervisors withheld about 60 cores throughout.

The *limit* is the least time that these machines allow. For a request, it is the compute time, two round trips of 2 ms, and its input twice at 90 MB/s
(the median of one stream, [measured earlier](real-machines.md)); the slowest 1% have the input of the 99th percentile. For a phase, it is the model's load time.

## The table

Commit 5f72d1fa. The times of requests are those of the results over all 150 s, from `modelpool check`. They are the means between the 45th and 55th percentile, and above the 99th.

| Requests | In time | Typical (limit), ms | Client and proxy + gateway and links + queue + model | Slowest 1% (limit), ms | The same parts |
|---|---|---|---|---|---|
| Receipts | 91.9%; 99.76% before the zone event | 60 (36) | 10 + 19 + 0 + 31 | 178 (56) | 35 + 112 + 1 + 32 |
| Invoices | 83.7% | 278 (107) | 15 + 54 + 107 + 102 | 1,923 (148) | 45 + 232 + 1,544 + 102 |
| Fast models | 70.5% | 17 (5) | 8 + 8 + 0 + 1 | 54 (5) | 30 + 23 + 0 + 1 |
| Shared models | 98.96% | 35 (9) | 12 + 16 + 1 + 6 | 411 (9) | 122 + 224 + 59 + 6 |
| Customers' models | 99.57% | 36 (9) | 12 + 17 + 0 + 6 | 3,698 (100, with a median load) | 478 + 422 + 2,791 + 6 |

The phases are from `benchmarks/scale/phases.py`. A machine has finished when its replica is ready. The parts are the means of the first 90%, counted from the start of the phase.

| Phase | Loads | Limit, s | Half; 90%; last, s | Waiting for the leader's order + for the artifact + in the model's load, s | Why the last were last |
|---|---|---|---|---|---|
| Surge, invoices | 122 | 3 | 3.2; 6.2; 43.9 | 0.4 + 0.1 + 3.0 | A fault: their workers were paused during the load |
| A tenth of the workers fail, receipts | 18 | 3 | 4.3; 4.3; 4.4 | 0.7 + 0.0 + 3.0 | Waiting: a paused worker is noticed later than a killed one |
| The same, shared models | 145 | 3 | 7.7; 12.0; 38.2 | 2.8 + 1.6 + 3.0 | Waiting for their order, for 21 s. These include loads for new demand |
| The leader's zone is cut off, receipts | 50 | 3 | 42.4; 43.2; 43.3 | 28.2 + 0.6 + 3.0 | Waiting: over half are the moves back to the zone, which returned after 35 s. The replacements were ordered from 7 s on |
| The same, shared models | 200 | 3 | 23.2; 34.2; 42.6 | 17.9 + 1.1 + 3.0 | Waiting for the new leader, and then for the zone |

The machines' time is from each one's `/proc/stat`, in percent. Sending is the kernel's time in system calls and interrupts. The tunnel's process is a part of the first two columns, 5 to 11 points in all.

| Machines, seconds 25 to 55 | Computing | Sending | On disk | Withheld by the hypervisor | Waiting for requests |
|---|---|---|---|---|---|
| Generators and proxies | 15 | 20 | 0 | 11 | 53 |
| Gateways | 19 | 30 | 0 | 6 | 44 |
| Workers | 14 | 19 | 0 | 6 | 60 |
| Controllers | 16 | 8 | 0 | 2 | 73 |

Invoices reached 90% of their bound after 6.4 s (limit 3.1), and 5,984/s with a tenth of the workers down (goal 5,700). Without the zone they got 3,550/s (goal 4,400).
One goal of 17 was met. P1, P4 and P5 held; P2, P3, P6 and P8 were violated.

## Before the changes for 50,000 models

The first run was at 93d99745, on the same layout. It was healthy until the first change of a model, and then collapsed.

| | 93d99745 | 5f72d1fa |
|---|---|---|
| Receipts in time in the first 75 s | 38.6% | 99.76% |
| Invoices at 90% of their bound after; per second with a tenth of the workers down | 45 s; 2,838 | 6.4 s; 5,984 |
| Customers' requests in time | 59.7% | 99.57% |
| Changes acknowledged; their median time | 241; 6.0 s | All 705; 0.39 s |
| A gateway's cores for garbage collection; for storing the policy | 0.47; 0.24 | 0.04; 0.04 |
| The store's cores; connections that it reset | 1.2; 10,066 | 0.27; 95 |

The causes were that a gateway copied and stored the whole policy for each change ([policy-deltas.md](policy-deltas.md)), that concurrent writers stopped the leader for good
([the bug](bugs/fence-entered-from-two-threads.md)), that each fetch opened four TLS connections ([store-connections.md](store-connections.md)), and that stalling gateways lent away
their quota ([quota-owner.md](quota-owner.md)). They were not run separately at this size.

## With 36 gateways

A third run, at ea321711, had 36 gateways and fixes for the new leader, the tenants' queues and the size of policy updates. It was worse, but so were its hosts: the hypervisors withheld
126 cores instead of 61. So it shows neither what those fixes gain nor what more gateways do.

| | 24 gateways, 5f72d1fa | 36 gateways, ea321711 |
|---|---|---|
| Receipts in time in the first 75 s; in all | 99.76%; 91.9% | 96.2%; 88.0% |
| Fast models; shared models; customers' models in time | 70.5%; 98.96%; 99.57% | 60.5%; 97.1%; 85.5% |
| Invoices at 90% of their bound after; per second with a tenth of the workers down; without a zone | 6.4 s; 5,984; 3,551 | 10.4 s; 5,947; 3,525 |
| A change's median time | 0.39 s | 5.5 s |
| The gateways' CPU time per request | 339 µs | 507 µs |
| The controllers' bytes sent per second | 42 MB | 9 MB |

The customers' losses and the slow changes are not explained by stolen time, because the controllers' hosts had 2 to 3%. The leader used 2.5 cores, and from second 75 on it answered
almost no status request within 3 s. It was not profiled, and a regression between the two commits is not excluded.

## A quarter on one machine

`bench ledger-scale --scale 0.25 --compute wait --size-scale 1/256 --seed 31` ran at a1c8e4b5 on 32 otherwise idle virtual CPUs of a Xeon, with 45 workers and three gateways. It met one goal of 19, and violated
P2, P3, P6 and P8. Before the surge it served nearly everything with 20 cores, at a receipt p99 of 45 to 60 ms.

| Requests | In time | Typical: client and proxy + gateway and links + queue + model, ms | Slowest 1% |
|---|---|---|---|
| Receipts | 98.5% | 2 + 8 + 0 + 32 | 25 + 78 + 18 + 44 |
| Invoices | 57.5% | 14 + 34 + 137 + 102 | 98 + 616 + 934 + 108 |
| Fast models | 87.8% | 2 + 5 + 0 + 2 | 12 + 30 + 4 + 6 |
| Shared models | 91.2% | 9 + 11 + 4 + 8 | 47 + 160 + 230 + 12 |
| Customers' models | 98.1% | 10 + 12 + 3 + 8 | 164 + 161 + 1,540 + 13 |

The mean cores were 7.8 for workers, 5.7 for model processes, 4.7 for gateways, 2.4 for proxies, 1.9 for the generator and 1.2 for controllers: about 0.95 ms per offered request.
The profiles of all these roles are flat. A gateway's young collections took 21 ms, about once a second.

A fifth to a quarter of the CPUs was idle while the pool refused work for lack of CPU time, and while one thread of a gateway waited for a CPU 44% of the time. Whether bursts or the
kernel's balancing cause that was not examined. It is the first thing to look at, followed by the collector, and by links without Netty's pipeline, which the profile puts at a fifth of a worker's loop.

## What stands in the way at full size

The machines mostly wait, but the requests do not wait for a model or a slot. They wait between the client and the worker.

1. **One thread of each gateway.** At 4,200 requests/s, the routing thread of the sampled gateway used 0.68 cores, or 160 µs per request, beside stolen time. It needs 6 µs when saturated, because
   requests then share their wake-ups. When a third of the gateways is cut off, the others get 6,250 requests/s each, and 10 to 40% of the receipts are late. 
2. **Young collections** stopped that gateway for 21 to 27 ms about twice a second. That is half of the fast models' deadline.
3. **The new leader's first orders** came 7 s after the cut for the receipts, and after 11 s for the invoices. It was elected after 2.8 s, and then waited for the workers of the lost zone.

A second run of 60 s without faults compared collectors side by side, on six gateways each. Its hosts were slower, and some gateways of each kind collapsed, so only the pauses are comparable.

| A gateway's collector | Mean pause on the three best hosts, ms | Fast requests past their deadline on those, % |
|---|---|---|
| Serial | 24, 24, 26 | 5.7 to 9.8 |
| Serial with `MaxTenuringThreshold=1` | 18, 18, 19 | 6.3 to 6.7 |
| Parallel with three threads and that threshold | 9, 10, 12 | 3.6 to 6.0 |
| ZGC with 768 MiB | Not logged | 6.8 to 12.3 |

I had expected ZGC to remove those misses. In the same run, workers with C1's profiles and C2 after 6,000 calls used 11.2 s of CPU time per host in 24 s, against 13.3 s (45 hosts each, after about two minutes
of load). Their totals since the start were about equal, so the compilation had only just paid for itself.

## The release

Three more runs had the layout with 36 gateways, on 728 to 734 cores: five for each gateway, seven for each generator with its three proxies, and four for two workers. The controllers had four, and six in the last run.
Each run got new hosts, so the stolen time differs, and it moves the critical models' figures more than the changes do. Each figure is from one run.

| | aa04baa8, seed 51 | 87dd4b23 and the workers' JIT options, seed 52 | f76bccbf, seed 53 |
|---|---|---|---|
| What changed | | [Backoff](demand-backoff.md), first form; [JVM options](jvm-options-at-high-rates.md) | Backoff on arrival; search time; the fixes of tenants and labels |
| Cores that the hypervisors withheld | 63 | 52 | **97** |
| Receipts in time in the first 75 s; in all | 97.69%; 90.1% | 99.94%; 98.98% | 99.24%; 95.75% |
| Receipt p99 in the first 75 s, ms | Over 1% missed | 97 | 166 |
| Fast models in time | 68.3% | 92.1% | 79.8% |
| Shared models in time | 97.8% | 97.8% | 98.8% |
| Customers' models in time | 78.5% | 80.2% | 99.92% |
| Invoices/s with a tenth of the workers down; without a zone | 5,990; 3,724 | 6,002; 4,361 | 6,030; 3,155 |
| The new leader plans after, s | 15.5 | 11.8 | 5.4 |
| Changes acknowledged; p50; p99, s | 456; 0.90; never | 788; 0.39; 24.7 | 791; 0.40; 5.3 |
| Median young collection of six gateways, ms | 23 | 11 | 11 |
| Goals met, of 17 | 1 | 1 | 2 |
| Promises violated | P1, P2, P3, P6, P8 | P2, P3, P6, P8 | P2, P3, P6, P8 |

The P1 of the first run is 74 `INVALID` replies, the first ones for one customer's model, while 20 changes hung in the overloaded leader. I did not trace them; a deletion that
took effect without an acknowledgement would explain it. The third run is worse than the second for the critical models. It had twice the stolen time, and was already worse before the surge,
but a regression between the two commits is not excluded.

### The table for f76bccbf

The limits are counted as above.

| Requests | In time | Typical (limit), ms | Client and proxy + gateway and links + queue + model | Slowest 1% (limit), ms | The same parts |
|---|---|---|---|---|---|
| Receipts | 95.75% | 60 (36) | 11 + 18 + 0 + 31 | 178 (56) | 48 + 96 + 2 + 32 |
| Invoices | 82.4% | 282 (107) | 17 + 57 + 106 + 102 | 1,866 (148) | 54 + 507 + 1,202 + 103 |
| Fast models | 79.8% | 19 (5) | 9 + 9 + 0 + 2 | 58 (5) | 37 + 19 + 1 + 2 |
| Shared models | 98.8% | 31 (9) | 11 + 13 + 1 + 6 | 409 (9) | 109 + 209 + 85 + 7 |
| Customers' models | 99.92% | 32 (9) | 12 + 14 + 0 + 6 | 1,129 (100) | 193 + 238 + 690 + 8 |

| Phase | Loads | Limit, s | Half; 90%; last, s | Waiting for the order + for the artifact + in the load, s | Why the last were last |
|---|---|---|---|---|---|
| Surge, invoices | 122 | 3 | 3.2; 5.7; 40.3 | 0.3 + 0.1 + 3.0 | A fault: their workers were paused during the load |
| A tenth of the workers fail, receipts | 17 | 3 | 4.5; 4.5; 4.7 | 0.9 + 0.0 + 3.0 | Waiting: a pause is noticed later than a crash |
| The same, shared models | 142 | 3 | 7.5; 10.9; 37.9 | 2.5 + 1.5 + 3.0 | Waiting for their order. These include loads for new demand |
| The leader's zone is cut off, receipts | 15 | 3 | 17.6; 39.0; 39.6 | 14.3 + 0.1 + 3.0 | Waiting: the last are moves back to the zone, which returned after 35 s |
| The same, shared models | 323 | 3 | 21.2; 34.9; 42.7 | 15.9 + 1.1 + 3.0 | Waiting for the new leader, whose loop was about 80% busy in code that was still being compiled |

| Machines, seconds 25 to 55, percent | Computing | Sending | On disk | Withheld by the hypervisor | Waiting for requests |
|---|---|---|---|---|---|
| Generators and proxies | 20 | 23 | 0 | 15 | 41 |
| Gateways | 19 | 31 | 0 | 14 | 36 |
| Workers | 12 | 21 | 0 | 14 | 54 |
| Controllers | 11 | 7 | 0 | 5 | 78 |

The mean cores of the processes were 44 for gateways, 40 for workers, 35 for proxies, 29 for model processes, 20 for generators and 4.7 for controllers. Without the
generators, that is about 650 offered requests a second for each core.

### What stands in the way now

1. **Gateways without CPU time.** Ten of the 36 gateways' hosts lost a fifth to a half of their time to the hypervisor, and the report has a gateway waiting for a CPU 40% of the time.
   A fast request has no time to be repeated elsewhere. The pool still does not shed other work for that wait ([gateway-pressure.md](gateway-pressure.md)).
2. **One routing thread for each gateway,** at about 200 µs per request on these hosts. After the cut, each gateway gets 4,200 requests/s. A third of that thread's time is in Netty, TLS and system calls.
3. **A new leader is cold.** It has never run the planner, and replaces the lost reserves 10 s or more later than a warm one would.

## Real partitions and a power loss

The smallest pool with three zones of several workers is `ledger-scale` at scale 0.05: nine workers of eight cores, six gateways of four, and real CPU time (`--compute burn --size-scale 1/32`), on 21 machines with 118 cores.
The scenario's worker faults were one crash, and its zone stalled as usual. The network then cut off the leader's zone for 35 s. Half a minute after its return, another zone lost its power, with its
unsynced writes, for 15 s. The clients of the lost zone kept sending, which is harder than the target. The faults were given to `modelpool check --faults`.

| | 26b00064 (87dd4b23 without the gateways' new collector), seed 61 | f76bccbf, seed 62 |
|---|---|---|
| Cores withheld; the generator's lag at p99 | 6.1; 1.5 ms | 7.1; **8.1 ms** |
| Receipts in time; p99 | 99.95%; 87 ms | 99.93%; 112 ms |
| Receipts missed during the partition; during the power loss | 0; 1 | 2; 5 |
| Fast models; shared models; customers' models in time | 99.74%; 99.99%; 99.88% | 97.9%; 99.97%; 99.49% |
| Invoices/s with a worker down (goal 285); without a zone (goal 220) | 204; 88 | 231; 103 |
| Goals met, of 17; promises violated | 4; P3, P8 | 2; P2, P6, P8 |

P1, P4 and P5 held in both, and the nodes that had lost their power rejoined on their own disks. The checker lacked the six histories of those hosts, which hold only their CPU samples and the faults that they injected;
in the first run that included the crash of the worker. The processes used about 33 cores for 5,000 requests/s, 26 of them in the models.

- In the second run, the hosts of the proxies were saturated in 59 of 200 seconds. The slowest 1% of the fast results spent 52 of their 59 ms in the generator's lag and on the path outside the gateway.
- At this scale a fast model has a single pinned replica, so the power loss left three of them without any for 2 to 4 s.
- The invoices' miss is only partly explained. Each of the ten fast models takes a whole exclusive slot for 0.4 slots of reserve, and the workers' hosts lost up to 17% of their time. In the first run, the workers that were left were still 16 to 37% idle.

## `month-end` at full size after 0.5.0

The question: `month-end` has not run on separate machines since before 0.4.0, and one machine can neither burn 800 slots nor move artifacts of 2 GiB. Do tenants, batching, usage
and the limits on CPU pressure cost the main job anything there, and do its requests wait for CPUs, for links or for loads? The scenario fixes the size at 400 workers of two cores.

`modelpool host month-end --tls --protocol proxy --warm-up 20` ran once at fbe65a62, with `burn` and real sizes, on 416 virtual machines with 892 AMD EPYC cores: 400 workers of two cores,
eight gateways and four generators of six, three controllers of four, and a store of eight. Partitions were pauses. The hypervisors withheld 25 cores on average. No promise was violated.

The limit of a request is its compute time and two round trips of 2 ms. That of a load is the model's load time, because the artifacts were prefetched.

| Requests | In time | Typical (limit), ms | Client and proxy + gateway and links + queue + model | Slowest 1% (limit), ms | The same parts |
|---|---|---|---|---|---|
| Receipts | All 239,585 | 37 (34) | 3 + 3 + 0 + 31 | 92 (34) | 54 + 6 + 1 + 32 |
| Invoices | 77.5%; the others were refused | 246 (104) | 6 + 4 + 128 + 108 | 887 (104) | 8 + 37 + 705 + 138 |
| Small models | All 119,435 | 30 (24) | 3 + 4 + 0 + 22 | 107 (24) | 33 + 14 + 8 + 53 |

| Phase | Loads | Limit, s | Half; 90%; last, s | Waiting for the order + for the artifact + in the load, s | Why the last were last |
|---|---|---|---|---|---|
| Surge, invoices | 335 | 3 | 3.2; 3.2; 48.1 | 0.14 + 0.0 + 3.0 | A fault: their workers were paused for 45 s during the load |
| A tenth of the workers fail, receipts | 40 | 3 | 4.2; 4.3; 4.4 | 0.67 + 0.0 + 3.0 | Waiting: a pause is noticed later than a crash |

| Machines, seconds 25 to 55, percent | Computing | Sending | On disk | Withheld by the hypervisor | Waiting for requests |
|---|---|---|---|---|---|
| Generators and proxies | 11 | 15 | 0 | 17 (0, 4, 13 and **52** on the four) | 57 |
| Gateways | 7 | 15 | 0 | 6 | 72 |
| Workers, the 40 failed ones included | 76 | 3 | 0 | 2 | 18 |
| Controllers | 3 | 5 | 0 | 0 | 92 |

- The typical receipt and the loads are within a tenth of their limits, apart from the 1.2 s to replace a lost receipt replica. The processes beside the models used 23 cores, against 510 in the models.
- The receipts' p99 was 79 ms (goal 40), and their worst second 117 ms (goal 70). Of the slowest 1%'s 58 ms above the limit, about 50 were spent between the generator and the gateway, and one generator's host lost half of its time
  to the hypervisor. The p99 was 71 ms before the surge too. So the tail probably belongs to that host; the requests were not split by generator to confirm it.
- Invoices got 4,733 results a second with 40 workers down, which is 89% of the bound (goal 95%). A request took 108 ms instead of 100 on cores that also run the worker and the tunnel, which alone lowers the bound to 4,907.

At this size the main job therefore waits for its models, not for the pool. The hard cases are those in which the relays or the hosts lack CPU time, which one machine can show.

## `ledger-scale` at full size after the fixes for shortages

The question: with a machine for each gateway, do the cheaper gateways and the changed limits bring the receipts' slowest 1% from 178 ms to 112 ms, and does a new leader plan sooner? One machine cannot show either.

It ran once with the code of c7152fc0, with the layout and the seed of f76bccbf's run, on new hosts. The hypervisors withheld 74 cores, against 97 then, so the two runs do not separate the code from the hosts.
It met 3 goals of 17, and violated P2, P3, P6 and P8 again.

| Requests | In time (f76bccbf) | Typical (limit), ms | Client and proxy + gateway and links + queue + model | Slowest 1% (limit), ms | The same parts |
|---|---|---|---|---|---|
| Receipts | 98.35% (95.75%) | 46 (36) | 6 + 10 + 0 + 31 | 172 (56) | 76 + 62 + 2 + 33 |
| Invoices | 85.5% (82.4%) | 240 (107) | 12 + 32 + 94 + 102 | 1,843 (148) | 50 + 441 + 1,249 + 103 |
| Fast models | 93.3% (79.8%) | 11 (5) | 6 + 5 + 0 + 1 | 62 (5) | 49 + 11 + 0 + 1 |
| Shared models | 99.6% (98.8%) | 18 (9) | 6 + 6 + 1 + 6 | 358 (9) | 199 + 98 + 54 + 7 |
| Customers' models | 99.96% (99.92%) | 18 (9) | 6 + 6 + 0 + 6 | 1,140 (100) | 218 + 140 + 772 + 9 |

| Phase | Loads | Limit, s | Half; 90%; last, s | Waiting for the order + for the artifact + in the load, s | Why the last were last |
|---|---|---|---|---|---|
| Surge, invoices | 107 | 3 | 3.3; 5.0; 40.2 | 0.7 + 0.0 + 3.0 | A fault: their workers were paused during the load |
| A tenth of the workers fail, receipts | 21 | 3 | 5.3; 6.3; 16.7 | 1.9 + 0.0 + 3.1 | Waiting for their order, for 8 s; not traced |
| The same, shared models | 173 | 3 | 7.9; 18.0; 37.1 | 5.2 + 1.0 + 3.0 | Waiting for their order. These include loads for new demand |
| The leader's zone is cut off, receipts | 43 | 3 | 41.4; 43.0; 43.4 | 29.7 + 0.8 + 3.0 | Waiting: most were ordered once the zone had returned, after 35 s. Another 19 had been ordered during its stalls |

| Machines, seconds 25 to 55, percent | Computing | Sending | On disk | Withheld by the hypervisor (the worst host) | Waiting for requests |
|---|---|---|---|---|---|
| Generators and proxies | 16 | 22 | 0 | 10 (40) | 52 |
| Gateways | 15 | 28 | 0 | 10 (51) | 47 |
| Workers | 10 | 17 | 0 | 9 (47) | 64 |
| Controllers | 9 | 5 | 0 | 10 (30) | 76 |

The mean cores were 33 for gateways, 31 for workers, 27 for proxies, 22 for model processes, 17 for generators and 2.2 for controllers. Every role used a seventh to a quarter less than before, or half for the controllers. That includes
the unchanged generator, so much of it is the hosts. The new leader began to plan 3.7 s after its election. Without the zone, invoices got 3,931 results a second (goal 4,400).
