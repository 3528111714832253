# A leader that cannot keep up with the demand reports

## Problem

At full size with 36 gateways, changes took seconds and the status went unanswered ([time-at-full-size.md](time-at-full-size.md)). I suspected a regression.
A run at aa04baa8 with a profiler in each controller showed a lack of capacity instead, and a feedback loop.

- Each gateway reports every model that had a request, every 50 ms. By estimate that is 50,000 entries a second. The leader's loop was 62% busy before any fault,
  and applying the entries was 52% of that. Most samples were on the first access to an object: in `HashMap.getNode`, and in the relinking of two `LinkedHashMap`s per model.
- A model whose requests wait for a load is in every report of every gateway. After the cut of a zone, hundreds of customers' models waited, and the new leader ran code that it had never compiled.
- So its queue grew, the clock for its discovery stood still, and planning began **15.5 s** after its election. The longer the models waited, the more entries there were.
- When the queue reached its limit, the link thread blocked and sent no heartbeats. Every node left the leader for 6 s.

The thread for `usage` took another half core, 64% of it to rebuild a table from its names whenever that was full.

## Options

| Option | Verdict |
|---|---|
| Report less often, always | By estimate, a period of 1 s has only 2.3 times fewer entries in a healthy pool, because most entries are single requests. Every surge would be noticed later |
| Drop old reports on the leader | They carry the outcomes that judge rollouts, and the counts of the demand |
| Acknowledge each report, and send the next one only then | Bounds the queue exactly, but adds 720 messages a second to a healthy pool, and needs a second mode for a leader of 0.4.0 |
| **Ask a gateway to back off when its report has waited for 100 ms** | Chosen. A healthy pool sends no further message, and an old node ignores it or never sends it |
| Send a model's requests to a few gateways only | Would also shrink the gateways' tables, and is the remedy for 100 gateways. It is a redesign of the proxy |

A gateway doubles its period when asked, up to 1.6 s, and shortens it by a quarter with each report after that. For the waiting models, that is a 32nd of the entries.
The first request for a cold model is still announced at once.

The period doubles at most once per report, so the leader knows from one report when the next is due. A rollout needs that: it waits while a gateway reports
running requests, and with the fixed expiry of 120 ms it promoted a version whose requests hang (`DemandBackoffTest` fails that way without the change).

Four smaller changes came with it, and were not measured separately:

- One object per model and gateway replaces the two ordered maps.
- The controller's heap uses huge pages.
- A full usage table is compacted in place from its stored hashes.
- A gateway keeps the addresses of `/v2/gateways` encoded. With 72 proxies, parsing and encoding them again for each poll was 9% of its routing thread.

## The first form was not enough

At first the leader's loop sent the request when it applied a late report, and the longest period was 500 ms. A healthy leader then kept up, but a new one did not: planning began after 11.8 s,
its nodes left it once more, and 70% of the customers' requests failed until the zone had returned. The profile showed three causes.

- The request left only after the report's wait, and a new leader spends its first seconds on the workers' reports. By then the queue was full. The link thread now asks when a report arrives.
- A round's timer runs behind the queued messages, so by estimate there was one round a second, with 25 ms for searches. The searches for 300 lost pinned replicas used all of that, and the cold models got about five loads a second.
  A late round now searches for as long as it has waited, up to 200 ms.
- Those searches compared the name of every replica on every worker, 70 on each. They now use the worker's index by name.

## Result

One run each, on different hosts, with the other changes that [time-at-full-size.md](time-at-full-size.md#the-release) lists. The last run also had six cores for each controller instead of four.

| | Before | First form | Final |
|---|---|---|---|
| The new leader plans after, s | 15.5 | 11.8 | 5.4 |
| The sampled nodes leave it for its silence | Yes | Yes | No |
| Customers' requests in time | 78.5% | 80.2% | 99.92% |
| p99 of a change, s | Never acknowledged | 24.7 | 5.3 |

A rollout of a model without traffic ends after 3 s. If the period is at its maximum and the queue is 1.4 s long too, a canary's first report can arrive after that. A long queue had that effect before.
