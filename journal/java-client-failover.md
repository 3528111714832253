# Failover in the Java client

This is the design of 0.2.1; [gateway-selection.md](gateway-selection.md) continues it.

A killed gateway closes its connections, so its calls move at once. A paused one closes nothing. With 180 ms of deadline
and 30 ms of compute, the client has about 100 ms to notice.

| Option | Why not, or why |
|---|---|
| grpc-java's keepalive | Its shortest ping interval is 10 s. |
| Hedge every call after a fixed delay | Needs each model's service time, and doubles the load exactly when the pool is slow. |
| Ping a gateway that has calls and has sent nothing for 10 ms (chosen) | Independent of the model. A busy connection never pings, because replies show that the gateway runs. |

After 25 ms more and four round trips, the gateway's calls get a second attempt elsewhere. The first attempt stays, so a
wrong suspicion costs a duplicate execution and no latency. The worst case is about 30 ms of lost compute, 40 ms of
detection and 30 ms of compute. Silence is counted in timer periods, so a pause of the client adds one period at most.

- Large requests have a second connection; otherwise a ping would wait behind megabytes.
- Failovers and overload retries have separate budgets; otherwise a refused flood would empty the budget that a failover needs.
- A call whose first attempt was lost and whose retry is refused ends as a fallback, because an overload promises that
  nothing was executed.
- Pushback delays only the refused call's retry. Refusing all of a model's calls locally would turn one `NO_CAPACITY` into
  a gap of 100 ms, and hide the demand from which the pool scales out.
- The first version failed over only at the moment that a gateway became silent. If no other gateway was responsive just
  then, the calls waited for their deadline. It now tries in every period.

## Result

`benchmarks/gateway/failover.json`, one run on a 32-core VM that was shared with other work: 3,000 receipts/s, 10 workers
with 16 slots each, four gateways. Two pauses, one kill and one restart lost none of 104,665 receipts. The p99 was 38.6 ms
over the run, and 87, 66 and 73 ms in the seconds of the three faults.

In the same run, a new client process that went from nothing to 3,000 requests/s missed 190 deadlines in its first
second, before the measured interval. The client had no warm-up then; see [java-client-start.md](java-client-start.md).
