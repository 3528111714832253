# `plan`'s memory covered only one request at a time

**Found by:** A model-run black-box test of models.

**How it showed:** With `--slots-per-replica 2` and the printed `memory`, 30 of 60 requests got `MODEL_FAILED`.

**Cause:** `measure` sends one request at a time, and `plan` ignored the slots.

**Fix:** The memory is multiplied by `--slots-per-replica`. It could also be too small for the artifact, so the peak that a worker reports is at least the
artifact's size, and a quarter of the unpacked archive.

**Cost:** The weights are counted once for each slot, because a profile does not separate them from the memory of a request.

**Test:** `PlanCommandTest`, `ProgramResourcesTest.peakCoversTheMemoryThatTheArtifactRequires`.
