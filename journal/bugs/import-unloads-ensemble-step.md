# `import` unloaded a version that the serving ensemble named

**Found by:** a model-run comparison with Triton's behaviour on real processes.

**How it showed:** A step moved to a version that loaded slowly. The ensemble's rollout halted, the step's completed, and every request failed from then on.

**Cause:** All models changed at once, and nothing knew which versions an ensemble named.

**Fix:** Steps are imported before their ensembles. An ensemble's import record has the steps of each digest, and a step's record names its ensembles. `import` and `deploy` hold a named version as a canary of 0%, or refuse if that canary is in use. `apply` and the `rollout` commands do not look at ensembles.

**Cost:** One more replica of the step, until its next import with a change.

**Test:** `VersionChangeTest.versionThatAServingEnsembleNamesStaysLoaded`.
