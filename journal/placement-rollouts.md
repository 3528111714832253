# Rollouts: count, do not pair

## Problem

`policy-change` revokes the old receipt digest 20 s after the rollout starts. The workers are nearly full, a tenth of them pause after 1 s,
and a load takes about 3.5 s. A bad digest must leave the old one serving.

## Options

| Option | Time for 160 replicas | Why not |
|---|---|---|
| Quarter batches after a canary | 5 loads and a soak: about 19 s, on paper | No slack for the pause |
| Everything at once | 3.5 s | A bad digest gets half of the traffic, and the reserve takes twice its slots |
| A twentieth as canaries, then halves | 11.95 s with the pause (virtual time, three seeds) | Chosen |

My first design marked particular old replicas as leaving and then looked for room for their successors. On full workers the marked ones may have no room
beside them while others do. So the planner asks for k successors anywhere, and afterwards evicts whichever old replicas the reserve no longer needs.
A successor beside its predecessor reserves nothing and inherits the slots in the same assignment as the eviction, so a rollout works even where no slot is free.
Canaries prefer slots of their own, because gateways send critical requests to exclusive slots first.

Where a successor fits nowhere, the rollout waits and says so. Dropping first would finish it, but would break the reserve that the operator asked for.

A failed fetch does not halt a rollout: an outage of the store says nothing about the digest.

## What the tests found

`PlannerRolloutTest` runs 13 shapes of reserve, and `PlannerPropertyTest` random faults (3,000 seeds once; 100 in the suite).

- Five of the 13 shapes never finished with the first version. A successor on a worker whose slots were all exclusive looked stranded and was moved again,
  and the batch size was derived from `reserve.replicas`, which is wrong when the slots need more replicas than that.
- 2 of 3,000 seeds never finished: with fewer slots than replicas, all successors got no slot, so the old holders could not be released.
- 2 of 3,000 seeds loaded forever: the canary of an idle model was demoted to standby, displaced by another canary, and loaded again.

## Any change is a rollout

A digest that rejected every request completed its rollout, because invalid replies were not counted. Omitting `runtime:` unloaded a serving model, because each worker drained on that change by itself.
Now a replica's version is its digest, runtime and memory. The assignment names it, and the policy keeps the previous one, so that a new leader can restore it without a surviving replica.

| Choice | Reason |
|---|---|
| Derived memory follows the replica's own artifact | With the largest approved one, `approve` and `revoke` would each reload every replica |
| Signatures are compared | It needs no traffic. Going back to a version that served before is exempt, or `undo` would halt on an added output |
| Errors halt at a log-likelihood ratio of 6.5 against the earlier ratio plus a tenth of the rest | The old limit, a tenth plus twice the earlier ratio, never halts once 45% of the requests are invalid anyway. Three errors in three requests still suffice without a baseline |
| The soak lasts up to 15 s while a requested model's canary has had fewer than three requests | At one request a second, 3 s prove nothing |
| A held canary is elastic | A pinned one would take exclusive slots that a lost reserve needs |
| `rollout status --wait` loads an idle model | Nothing else shows whether it can load |

A worker still holds one replica of a digest, so a change of only runtime or memory needs a worker without a pinned one, and is `blocked` otherwise.
A signature first omitted optional inputs, so making a required input optional looked like its removal, and halted. It now lists the first 16 and their count: every report repeats it, and a model may declare all its weights as such inputs.
An input that a truncated list lacks counts as present. Changes of an optional input are left to the count of rejected requests, or renamed weights would halt a rollout.
