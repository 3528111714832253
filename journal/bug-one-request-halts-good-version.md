# One request can halt a good version of an idle model

**Found by:** a model-run black-box test of the rollout fixes, in one run without a control.

**How it showed:** A rollout halted with "none of 1 requests got a timely result" after one input that the proven version
fails too, and after one request with a timeout of 290 ms where both versions take 300 ms. One cancelled request held a
rollout in `canary` for at least 35 s.

**Cause:** Probably the branch for no results in `Evaluation.decideVerdict`.

**Fix:** Open: not repeated, and not attempted. The proven version keeps serving.

**Test:** None.
