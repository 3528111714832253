# A canary with the stable version kept the reserve off its worker

**Found by:** a model-run test of residency on real processes.

**How it showed:** A lost pinned replica was never replaced, although an idle worker had that very version loaded for the canary.

**Cause:** The search for victims refused any conflict with a replica of another planning model.

**Fix:** A pinned replica may displace the held canary's.

**Test:** `NamedCanaryTest.canaryWithTheStableVersionYieldsItsWorkerToTheReserve`.
