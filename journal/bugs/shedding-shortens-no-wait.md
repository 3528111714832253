# Requests were refused although that shortened no wait

**Found by:** A benchmark run of 0.5.0 on a host whose hypervisor withheld about 7 of 32 cores.

**How it showed:** `month-end --tls` served 11% of the invoices and half of the small models' requests, and still lost 7.5% of the receipts.

**Cause:** Each stall of the host took the gateways' limits to their floor, and the next one came before they had recovered.

**Fix:** Limits rise while CPUs are idle, and a pressure that recurs lowers them only as it lasts. [The design's entry](../shedding-beside-idle-cpus.md) has the measurements, and [the alternating runs](../shortage-goals.md) show what is still open at full size.

**Test:** `OverloadTest.waitsThatSheddingCannotShortenShedLittle`.
