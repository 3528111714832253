# A gateway that cannot keep up

## Problem

A request's deadline counts from its arrival at the machine, so the router refuses one that can no longer finish. That did not protect
critical requests. A gateway read 256 KiB from each connection per iteration, and a request needs several iterations.

The test: one gateway shares a CPU with a busy loop, and can answer about 22,000 requests/s. An open-loop client sends 1,000 critical
requests/s (180 ms) and bulk requests (1 s) on four HTTP/2 connections, all of 1 KiB. Echo workers answer after 30 ms. The client
drops what it cannot send within 10 ms. Each cell is one run of 4 s, and shows the critical requests in time and the timely bulk results per second.

| Bulk requests/s | Critical connection apart: before | after | Same connections: before | after |
|---|---|---|---|---|
| 20,000 | | | 100%; 20,000 | 100%; 20,000 |
| 30,000 | 98%; 22,800 | 100%; 23,600 | 25%; 19,600 | 100%; 21,900 |
| 45,000 | | | 6%; 20,600 | 50%; 22,000 |
| 60,000 | 0%; 21,300 | 100%; 22,200 | 0%; 18,100 | 8%; 17,300 |

The final build, whose capacity was about 28,000, had 99.9% at 35,000 and 50% at 45,000 on shared connections. Another run before the change had 72% in the last row. With the connection apart, the critical p99 was 65 to 72 ms afterwards, and 89 ms at 120,000.

## What was done

1. A read whose requests have waited counts against the `ReadScheduler`'s budget, unless its connection has critical requests. Iterations
   become short, and TCP passes the backlog to the bulk senders, which costs the gateway nothing.
2. `BacklogShedder` refuses from a standing backlog. On a connection with critical requests it refuses all others until the backlog ends.
   Elsewhere it refuses only the old ones, because a refusal costs about 40% of a result, and refusing all would leave no goodput.
3. A critical connection reads several parts of a backlog per iteration. `ArrivalTimes` had read one part, of 10 ms or an eighth of the
   age, so the backlog grew to eight iterations: the first version refused half of the critical requests although the loop had time for them.
4. A backlog counts as standing only once its wait has not decreased for an interval. With a fixed duration alone, a busy gateway refused
   critical requests after a stall of 100 ms although it was catching up; I found that by reading, and `BacklogShedderTest` covers it.

## The limit

On shared connections, the protection ends at 1.3 to 1.5 times the capacity. `ss` showed why: 3.5 MB of backlog were in the
sender's socket and 0.6 MB in the gateway's, where requests look young. Refusing only those above the limit gave 57 to 75% at 30,000.
Judging by the oldest request of each iteration changed nothing. Refusing whenever reads are large would reach the rate of refusals,
about 2.5 times the capacity, but beyond that it would serve nobody. Callers that need the protection use a connection of their own.

## Short reads

A read of 256 KiB can hold thousands of calls, and a connection was throttled only after its read. Floods of [cancelled calls](bugs/cancelled-streams-exhaust-heap.md) and floods on
[mixed connections](bugs/critical-calls-exempt-flood.md) therefore made iterations of hundreds of milliseconds. A connection that counts against the budget now halves its reads until one takes about 1 ms.
Once an iteration has lasted 10 ms, each further connection without an exemption reads only 1 KiB.

The runs below had eight CPUs of a 32-core VM, beside other work that changed the gateway's capacity between 18,000 and 31,000 results/s. Each figure is one run, and shows the percentage of critical calls that missed.

| Load | Before | Reads of 1 ms (as built) | Reads of 8 ms on mixed connections |
|---|---|---|---|
| Another client, beside 30 mixed connections with 1,000 open calls each | 64 | 0 | 0.7 |
| Another client, beside 6,000 pipelining connections | 0.9 | 0.2 | 0.9 |
| Four shared connections with 45,000 bulk calls/s | 0.4, 0.1, 3.2 | 0.8, 0 | 8.7, 12 |
| The same with 60,000 | 1.3, 1.7, 17, 27 | 12, 12 | 7, 52, 12, 46 |
| The same with 90,000 | 64, 31 | 75, 96 | |

The first two runs of "Before" alternated with the middle column, and the others with the last. So the limit on shared connections has not risen, and at twice the capacity it is somewhat lower. I had guessed that short reads keep Linux's
receive buffer too small to show the backlog. Long reads (commit ea3b89a5, with other changes of the gateway) did not help, and were removed. The limit remains the cost of a refusal, because a critical call follows every earlier byte of its connection.
