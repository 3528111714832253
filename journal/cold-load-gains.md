# What the cache, peer transfer, priorities and standby each gain

## Method

The tag `baseline` has a defect that gives invoices no goodput, so each mechanism is compared with 066fe53 instead, by switching it off:
`MODELPOOL_NO_ARTIFACT_CACHE=true`, `MODELPOOL_TRANSFER=store` or `MODELPOOL_NO_TRANSFER_PRIORITIES=true` before
`bench SCENARIO --scale 0.1 --compute wait --size-scale 1/256 --seed N`. Seeds 1 / 2 / 3, two runs at a time, on a machine that was shared with builds and other clusters.

A star marks a run that violated P2, P3 and P6 with late or failed requests; in each, a gateway waited for a CPU for over 75% of some second.
A dash means that the ready replicas never fell below the reserve, because standby or elastic ones existed.

| Scenario | Switched off | Seconds to 90% of the invoice bound | Invoice results in the first 20 s | Reserve whole, s | Copies read from the store |
|---|---|---|---|---|---|
| `month-end` | Nothing | 7 / 8 / 6 | 7,766 / 7,814 / 8,134 | 4.97 / - / 4.77 | 0 / 0 / 0 |
| `month-end-standby` | Nothing; it adds standby replicas | 0 / 0 / 9\* | 10,492 / 10,386 / 7,087\* | - / - / -\* | 0 / 0 / 0 |
| `month-end` | Priorities | 6 / 8 / 7 | 7,974 / 7,457 / 7,828 | 4.8 / 4.75 / 4.89 | 0 / 0 / 0 |
| `month-end` | Peer transfer | never / never / never\* | 2,029 / 2,328 / 1,940\* | 39.5 / - / 42.3\* | 29.6 / 30.6 / 29.1 |
| `month-end` | Peer transfer and priorities | never / never / never | 1,805 / 2,016 / 1,783 | 40.8 / 39.6 / 41.2 | 29.6 / 29.6 / 29.6 |
| `reload-storm` | Nothing | 9 / 13\* / 8 | 9,601 / 6,300\* / 9,574 | 4.12 / 5.95\* / 4.13 | 0 / 0 / 0 |
| `reload-storm` | Peer transfer | 28\* / 25 | 5,581\* / 8,016 | 7.49\* / - | 10 / 10 |
| `restart-storm` | Nothing | 7 / 6\* / 5 | 9,803 / 9,631\* / 10,236 | 3.85 / -\* / 3.68 | 0 / 1 / 0 |
| `restart-storm` | The cache | 8 / 12\* / 8 | 9,702 / 7,062\* / 9,725 | 4.14 / 5.83\* / - | 0 / 1 / 1 |

## Result

| Mechanism | Its own gain |
|---|---|
| Peer transfer | The largest: four times the results in a surge's first 20 s, the reserve back in 5 s instead of 40, and a storm over in 9 s instead of 25 |
| Standby | 6 to 8 s in a surge, or a third more results in its first 20 s, and no gap in the reserve |
| The cache | 1 to 3 s after a restart; the transfer that it saves takes 1.7 s. Peers hide the rest |
| Priorities | None that these scenarios show. The invoice fetches have ended when the receipts need the links |

I expected priorities to matter without peer transfer, where 34 invoice fetches and four receipt fetches share the store. They do not. A critical fetch skips
the leader's queue, but every other fetch leaves that queue after 2 s too. The likely cause, not verified, is that the store then treats all reads alike.

The third run of `reload-storm` without peer transfer never started: with 68 fetches on the capped store, 274 failed with "the store failed: no reply",
and the pinned replicas were not ready in time. The other two needed 274 and 307 s to start, where the store's bandwidth allows about 100 s.
So the rows without peer transfer may include such timeouts, and overstate its gain.

The store sent 1 MiB per turn whatever its cap, so at 3.9 MB/s each of 136 connections waited 35 s for its next bytes, and the
timeout is 10 s. A turn now lasts 4 ms. The same run then reached its warm-up within two minutes, without a timeout (one run).
