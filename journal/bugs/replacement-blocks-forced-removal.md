# A replacement with the same id blocked a dead gateway's forced removal

**Status: fixed.** Found as a lead by a model-run black-box test, and confirmed on real processes.

**Symptom.** The controller and two of three gateways were killed. The controller restarted, and a process with one gateway's id started with an empty disk and another port. `gateways remove --force` with both ids got 409, "was heard 197 ms ago", each time.

**Cause.** Until its history is verified, a leader gives gateways no session. It recorded their hellos by id alone, so any process with that id counted as the registered one.

**Fix.** The hello carries the ids of the data directory and the socket. `GatewayRegistry` matches it by the same rule as a report. A gateway of 0.3.0 is matched by its address.

**Cost.** None.

**Test.** `DuplicateGatewayIdTest.onlyADeferredSuccessorPreventsAForcedRemoval`.
