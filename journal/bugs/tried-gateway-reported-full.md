# A gateway that a call had already tried was reported as having no free stream

**Found by** a model-run test of requests under faults, as a lead.

**Symptom.** After one gateway had failed a call and the other was lost, the proxy's message said "no free stream" of the first. The outcome was right.

**Cause.** That text stood for every connected gateway that a call could not use.

**Fix.** It names both causes.

**Test.** `ProxyTest.fallbackSaysThatAConnectedGatewayWasAlreadyTried`.
