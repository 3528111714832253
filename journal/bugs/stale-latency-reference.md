# Callers left their zone because of one fast remote call

**How it showed.** In the first three runs of `month-end-zones` at full size, 46 to 52% of the bytes from proxies to gateways crossed zones
before the first fault. With steady latencies, 2% cross.

**Cause.** This was found by reading. The detector sums the differences between a call and the last one at another gateway, which cancel out
only if they are independent. A zoned caller compared about 48 local calls with each remote one. If that one happened to be fast, or dated
from before the surge, all 48 counted against the local gateway. Two of them sufficed to spread the calls over all zones, and five to avoid
the gateway. Each zone also has its own queues, so its gateway is not equal to the others in any case.

**Fix.** A remote call is the reference for one local call. A local call that seems slow beside a used reference asks for a new one, from a
budget of one call in 48 with a burst of 24, so noise cannot raise the share that crosses. Between zones, a unit of evidence is at least a
sixteenth of the call's timeout. The spreading was deleted.

**Cost.** A zone's only gateway keeps its calls while it is slower by less than 6 ms for a timeout of 180 ms.

**Test.** `SlownessDetectorTest`: over 95% of the calls stay local with four latency distributions in a pool that keeps slowing down, and a
zone that is 40 ms slower loses its calls within 2 s.
