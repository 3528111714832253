# A stream's backlog made the proxy refuse other models' calls

**Found by** a model-run test of clients and connections.

**Symptom.** 2,900 pending requests of a bulk model made the proxy refuse 81% of the gRPC calls of a critical one.

**Cause.** A stream passed each message's prefix by itself, so the proxy found no name in the first bytes, and left the charge on the empty name with which
every gRPC call starts.

**Fix.** The prefix comes with the bytes behind it, and the charge moves at the latest when the body is complete. A call with headers of up to 1 KiB is first
charged under its name, if that arrives in the same loop iteration.

**Test.** `ProxyStreamTest.pendingRequestsOfAStreamCountForTheirOwnModel`.
