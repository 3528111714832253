# Large admin calls end the leader or time out

Found by a model-run test of the documented limits, with 199,000 models. Open; no fix was attempted.

**Concurrent applies.** Eight concurrent dry runs of a file of 58 MiB ended the leader with `OutOfMemoryError` in two of two runs, and four in one of two. One after another they pass. `LeaderEndpoint.runRoute` paces only the reads of the whole pool. Each `PUT` keeps copies of its body, a tree of maps and its parsed models before it joins the `WriteQueue`.

**Forced restore.** Five of six attempts of `snapshot restore --force` failed with "did not answer in time" when another controller than the called one had the newest log. `EpochOperations.readState` allows that peer 3 s, in which it must replay its log. With 5,000 models it passes.

**Tests.** None. Each case needs a cluster with 10 GiB for minutes.
