# A gateway that has just started refuses slowly

Found by a model-run soak test with 24 restarts of gateways on 4 CPUs: of 59,137 requests, 314 got `POLICY_STALE` after over 160 ms, 37 after their deadline.

**Open.** The cause is not established: the ports open before the warm-up, so cold code is likely. It was not compared with 0.3.0.

**Test.** None.
