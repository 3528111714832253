# Reserves and surges wait for loads, and loads slow other models

**Found by:** runs on 100 and 400 machines, and on one dense machine.

**How it showed:** A reserve was whole after 5.5 to 63 s. A surge on empty disks was refused for about a minute. During those
fetches, the busiest small model lost up to 10% of a second's requests. When a quarter of the workers was killed, over 1% of
that second's receipts missed.

**Cause:** A copy of 2 GiB takes 46 CPU seconds, and process starts share the same CPUs. The planner follows a rising service
time only slowly, so that a stall starts no loads.

**Fix:** Open, and not attempted. Prefetching and standby replicas avoid most of these loads.

**Test:** `SlowLoadsTest`, expected to fail. It takes the measured costs as inputs, so cheaper copies or starts must be
entered there. It shows neither the missed receipts nor the small model's refusals:
with service times doubled during the loads, that model still got over 99% of its results in every second.
