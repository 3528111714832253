# `infer -f` and `measure -f` dropped the requested outputs

**Found by:** a model-run black-box test of the clients.

**How it showed:** For a program that computes an output only on request, `infer` failed, and `measure` timed the request
without it.

**Cause:** `InputFiles` returned only the input tensors.

**Fix:** It returns the whole request, for both commands.

**Test:** `RequestFileTest`.
