# The instances of a Triton Python model shared one `initialize`

**Found by:** a model-run test of 0.5.0 with real libraries and Triton repositories.

**How it showed:** A model with a scratch file from `mkdtemp` returned another request's text in about 80% of concurrent replies.

**Cause:** Interpreters were forks of one that had run `initialize`, and all had one `model_instance_name` and one `$TMPDIR`.

**Fix:** Each interpreter imports and initializes the model itself, with an index that is never reused and its own `$HOME` and `$TMPDIR`. Forking after the import alone would still share what a module creates at its top level, and a shared `$TMPDIR` would break a fixed file name that is safe with Triton's one instance.

**Tests:** `TritonRuntimeTest.eachInstanceHasItsOwnInitializationAndFiles`.

**Cost:** Each further instance takes the model's load time and memory again, as in Triton.
