# Replacing gateways that have lost power

## The problem

A model-run black-box test cut the power of one gateway every 12 s, and started a successor with a new id each time. After the
third loss every change got 503, and after the fifth no non-critical request was admitted. At least two gateways ran all the
time.

There were three causes.

1. A silent gateway kept its vote for 30 s, and each successor added one. After three losses, three of five voters were dead.
2. Each change of the set waited a whole lease for a dead member, counted from that change. A suspension and then a
   registration took 1.5 + 4.1 + 4.1 s, and the successor did not serve before the first had ended.
3. A registration lowered the others' shares at once, and raised the successor's only after its fence
   ([the bug](bugs/replacement-gateway-withholds-quota.md)). Where no fence could follow, that loss was permanent.

## Options

Only the last two were built. The times of the others are calculated.

| Option | Shortest safe interval | Verdict |
|---|---|---|
| Remove a silent gateway after 10 s instead of 30 | 14 s | Only moves the limit |
| Take the vote together with the share, after 1.5 s | 5.6 s | Weakens P7. After one gateway's restart has begun, a failure of the controllers leaves two voters of three gateways, and one further failure stops a majority that is up |
| Exchange a silent voter for a new one at its registration | 9.7 s | A successor that starts within a second finds no silent voter yet. Two gateways then become three voters, and the next loss blocks them |
| **Register without a vote, and exchange in the next change** | 9.2 s by itself | The first fence ends only when each member has answered or has lost its lease, so the second change knows who is dead. The number of voters stays the same |
| **Count the fence's wait from the last contact** | With the former, 4.2 s | One lease is the lower limit: until it ends, the lost gateway may be serving |

## Why the shorter fence is safe

The old rule waited one lease after a blocking set had applied the revision, because from then on its members renew no older
lease. They also renew none for a gateway that they do not hear, since a confirmation echoes the receiver's own clock. So each
gateway reports for how long it has not heard each silent peer, and the wait counts from the earlier of the two times. The
leader adds its own last contact, or the start of its term, for the leases that leaders grant. A restarted gateway counts
silence only from its start. The probe at the end of the wait is unchanged. A gateway of 0.4.0 reports no silence, and gets
the old rule.

This also removes the wait of 4.1 s from every revocation during the 30 s for which a dead gateway stays listed.

## Further decisions

- A voter that nobody replaces loses its vote after 10 s, and stays listed until 30 s, so that it can still return without a
  controller. Gateways that fail slowly, one after another, thus need no operator either.
- The first version also kept a replaced gateway listed without a vote. Workers' readiness and the test for missing links count
  listed gateways, and five dead ones beside three live ones would have defeated both. It is now removed.
- The admin API shows a new vote and its share only once they are fenced, so that whoever waits for them cannot be too early.
- While no fence is possible, no share is granted, so the survivors keep theirs.
- A change that alters the voters is fenced before any later revision is acknowledged. Before, only a change of the ids was.

## Measurements

| Run | Result |
|---|---|
| Real processes, three gateways, five losses 5 s apart, on four CPUs that a second cluster shared. One run | Each successor had its vote and share 4.1 to 4.8 s after the loss. The change at the end got 200. 47 of about 2,560 bulk requests at two thirds of their quota were refused, 36 of them in one window of 6 s |
| The same, each loss as soon as the last successor showed its share | The losses came 4.4 to 5.4 s apart, and the change at the end got 200 |
| Two of three lost at once | The survivor and two new gateways admitted exactly a third of the bulk quota, and every critical request after the first 6 s, until the forced removal |
| `ReplacementRun` in the simulator: 2 to 5 gateways, successors after 0 to 12 s, the next loss 5 s after the last | Every revocation is acknowledged and every quota is whole by then |
| 20,000 seeds with the shorter fence, and 12,000 others with the final design and `ReplacementRun` | No violation |

## What is left

A second loss within one lease of the first is the same as two at once, and in a pool of three needs a forced removal
([why](bugs/changes-need-half-of-the-gateways.md)). So does the loss of an only gateway.
