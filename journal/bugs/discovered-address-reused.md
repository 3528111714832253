# Another server at a dead gateway's address got the pool's calls

**Found by** a model-run black-box test of the clients.

**Symptom.** After another cluster's proxy took the address of a killed gateway, 72 of 716 replies were results of a digest that this pool had never approved.

**Cause.** The proxy and the Java client confirmed a discovered gateway's identity once, and kept it across reconnections.

**Fix.** Each connection to a discovered address gets calls only after the server has named the expected cluster and gateway on it. Configured addresses are used as they are given.

**Cost.** One round trip for each new connection.

**Test.** `ProxyTest.sendsNoCallToAServerThatTakesTheAddressOfADiscoveredGateway`.
