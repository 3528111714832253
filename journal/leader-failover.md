# A new leader with 4,000 workers

In [release 0.3.0](release-0.3.0.md), a new leader needed 44 s to hear its workers over TLS. The goal was 5 s without replica changes. It was not reached.

## Reproduction

Three real controllers had a four-core virtual machine each, with a flight recording. On two eight-core machines, ten processes of
`benchmarks/scale/SyntheticNodes.java` held the TLS links of 3,800 workers and 40 gateways, under the pool of `write_pool.py`. The directory also
had 200 dead workers. Traffic went through user-space tunnels. Each new leader was a JVM that had never led.

The fault is milder here: 12 to 13 s. The synthetic nodes serve no requests and report no unreachable workers. Their gateways answer no fence,
so `apply` commits the pool and then reports HTTP 503.

| From the leader's kill | Before (runs 1, 5) | Planning waits for the directory (**chosen**; runs 2, 4) | The same, accepting on the handshake loop (run 3) |
|---|---|---|---|
| Workers connected after about 6 s | 2,207; 2,331 | 3,640; 3,296 | 166 |
| All 3,800 connected | 13.1; 12.1 s | 8.5; 8.4 s | 2,899 after 13 s |
| Replica changes in about 13 s | 5,257; 4,093 | 2,807; 2,506 | 5,635 |
| Slowest answered status, election included | 0.9; 1.9 s | 0.8; 0.8 s | 1.2 s |

A change is a load, an eviction, or a new class or reserve. One status call each was reset in run 2 and in run 5. The runs followed one another on one pool.
Runs 2 and 4 elected one machine and the others another, so **the comparison includes any difference between those two machines**.

## Causes

- **The leader planned for workers that were still joining.** It began after 3.5 s, with about 60% of them. Its loop went from 40 to 62% busy to 72 to 89%,
  and rounds had 472 of its 860 Java samples in run 1. For one to two seconds, almost no worker connected.
- **That loop also accepts the connections.** The handshake thread fell from 41 to 65% busy to under 20% in those seconds, while 1,500 workers were dialling.
  I infer that long rounds limit the accepts; the accept queue was not measured.
- **A cold JVM admits about 1,000 workers a second** before any planning. C2 took 0.7 to 0.9 cores meanwhile. Certificate validation had 77 of the handshake thread's 164 Java samples.

## Options

**Planning waits** while workers keep joining and fewer than 85% of the directory's number have connected, for at most 14 s. After 750 ms without a join it
begins as before, so dead workers alone delay nothing. The share is below 90%, so that a pool that has lost a tenth never waits for its last few workers.
No other share was tried. The remaining changes begin when 85% have connected. In virtual time, 200 workers that join over 10 s got 40 needless loads in 7 s before, and now none.

**Accepting on the handshake loop** (973478c, reverted) was much worse. For 7 s no worker connected, while that thread was 77 to 86% busy. Probably the
queue moved from the limit of 256 handshakes to the kernel, where every connection outlived the dialler's 1 s timeout, and a timeout causes no backoff.

## Prefetching

With 130,000 copies pending, the loop was 52 to 80% busy. Of 1,016 Java samples since the leader's start, the first placement included, rounds had 587, of which prefetch
planning had 121; the tracker had 94. Nothing was changed.

## Next

- Accept off the leader's loop, but drain the kernel's queue and close the excess at once; or back off after a timeout on an established connection.
- Bound the time of a whole round; today only its searches are bounded.
- Confirm with real workers.

## An acknowledged change ends the wait

The independent check noticed that the wait could delay the loads of an acknowledged change beyond P4's 5 s. A change in the new term now ends it,
at the price of the needless replica changes. One that the previous leader acknowledged, but died before planning, still waits.

## Standby links

A failover still cost each node one handshake with the new leader and one more for each redirect, and a cold controller completes about a thousand a second.

| Option | Verdict |
|---|---|
| TLS session resumption | Not built. A node has no session with a follower unless it has connected before, and then it can keep the link |
| Keep the link after a redirect | Part of the chosen option. Alone, it leaves 4,000 handshakes on each follower after the leader's death |
| **Keep an idle link to every follower** | Chosen. A failover is one hello on an open link. A follower holds a link for each node, and answers 400 heartbeats a second for 4,000 |

The links are opened within 10 s of a welcome, and only if it names the leader's address, which 0.4.0 does not. For 3.5 s after the loss of a leader, a node dials no other name of a controller.

An idle link can die unnoticed, so one whose hello has no answer for 1.75 s is replaced. That would also drop the links of a leader that is only busy, and the first version's
profile showed handshakes again. A node now tests such a link with a message that the controller's link thread answers by itself. [leader-threads.md](leader-threads.md) has the measurements.

## Workers that are gone with the leader

In `ledger-scale` on 142 machines, a zone was paused with the leader. The next one led 2.8 s later, and its live workers had joined after a further 1.3 s. But it ordered the receipts' loads only after 4 s of its term, and the invoices' after 8 s.
It waited 3.5 s for the missing workers, and then counted their replicas for as long as any one gateway that had listed them still had a link; an idle link takes up to 8 s to close. Four fifths of the links had closed before the term began.

A worker that most gateways report as unreachable now counts as gone, and discovery ends when every worker of the directory has reported or is gone. The gain was measured only in virtual time (`ReachabilityTest`): the first load is ordered within 1 s instead of after 3.5 s.

That left the idle links. In `ledger-scale` at scale 0.25 on a 32-core VM, the leader's zone was cut off at second 90. The next leader was elected at 92.3, and had all 30 live workers by 93.8.
It ordered its first loads at 96.2, and ended its discovery only at 98.0, because the gateways' links to two idle workers of the lost zone stayed open until 97.4.

A gateway that loses the leader now probes every link that has been idle for a second, at 2,000 probes a second at most. In virtual time (`LeaderZoneLossTest`), all links to the ten lost workers
are closed 4.2 s after the fault, where five to eight were still open before. Probing only on the new leader's request was not built, because it would begin 1.5 s later.
