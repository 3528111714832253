# A gateway that had just started refused slowly

**Found by** a model-run soak test with restarts of gateways on 4 CPUs.

**Symptom.** In a repeat, 308 of 32,988 overloads took over 160 ms, and 37 came after their deadline. Those examined were `POLICY_STALE`, just after the ports had opened.

**Cause.** The ports opened before the warm-up, so the first requests loaded the classes of the request path.

**Fix.** They open after the warm-up's first 50 batches. The addresses are checked first, so that a gateway whose port is taken does not register. With TLS and another seed, 0 of 13,649 overloads took over 160 ms. On CPUs shared with builds, five `POLICY_STALE` replies among 22,926 overloads did.

**Cost.** Until then, connections are refused. Readiness is not delayed.

**Test.** `WarmUpTest.getsResultsThroughTheRouterAndItsLinks` checks the signal, and `GatewayNodeTest` that the ports wait for it and are checked first. The latency is only measured.
