# A model lost requests within its reserve while the workers' CPUs were saturated

**Found by:** A model-run load test, in which models with a fractional reserve lost over 1% of the requests within it (P6), and then a test in virtual time.

**How it showed:** Twelve workers with 48 slots share 16 CPUs, and a standard flood fills every slot. A bulk model that uses three of its four reserved slots got 68% of its
requests served, with its traffic spread evenly over three gateways. Through one gateway it got 47%.

**Causes:**

1. A worker charged a reserve for the whole time in which a batch held a slot. The flood's deadline tolerated executions that took three times as long as usual, so it was not shed, and four
   reserved slots did the work of 1.3. The gateways ranked the model as within its reserve, because they leave out the wait for a CPU, but its attempts got no slot.
2. Each gateway ranked only 1/N of a reserve as within it. Uneven traffic was shed, and so was a third of the reserve after one of three gateways had failed.

**Fix:** A worker charges a reserve only for the part of the slot time that had a CPU. A gateway that has spent its equal part while it is limited asks the others for their request rates, and takes what those leave of the
reserve. It uses the reports of the [tenants' shares](../tenant-shares.md), which gateways of 0.5.0 answer too. If one gateway goes beyond its equal part, all together stay within the reserve.

| Requests served, of 300/s within four reserved slots | Before | Only the worker's change | Only the gateways' change | Both |
|---|---|---|---|---|
| Through three gateways | 68% | 100% | 85% | 100% |
| Through one gateway | 47% | Not run | 76% | 98% |

The last 2% are refused in the second in which the shortage begins. With half a slot and one gateway, 50% were served before, and all are now.
The third column's gain with three gateways is probably chance, because the first cause sets in at a random time.

**Cost:** A model that exceeds its reserve in a shortage now causes reports between the gateways every 100 ms, even without tenants. Gateways that are cut off from each other each claim the whole reserve.

**Tried:** A lone tenant's counts were put into every report, on the guess that it otherwise seems to compete with itself. That changed nothing.

**Test:** `ReserveShortageTest`.
