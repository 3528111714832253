# A long request with an input above 32 KiB was restarted

Found by a model-run black-box test of requests: without a fault, 6 of 6 requests of 3.4 s were hedged, and 4 missed their deadline of 4.5 s.

**Cause.** A large attempt travels on a payload link, which is a session of its own at the worker. Its progress probes used the main link, found
no attempt, and so it counted as stalled. Two more messages depended on size: a cancellation waited behind other large inputs, and an input or
result that waited behind others counted as lost time.

**Fix.** The links of one gateway share a `channel_id`, by which a probe or cancellation on the main link finds the attempt. Bytes that the
attempt's link has moved earn it 20 ns each. Sending probes on the payload link was rejected: nothing overtakes there, so a probe behind 64 MiB
would make a healthy replica suspect.

**Cost.** A hedge from a paused worker waits for the bytes that fit its socket buffer. Workers of 0.3.0 keep the bug.

**Tests.** `PreemptionTest.probeAndCancelFindAnAttemptOnAnotherLinkOfTheirChannel`,
`DispatchChannelTest.probeAndCancelOfALargeAttemptOvertakePayloadsAndNameItsChannel`, `HedgingTest.resultInTransitIsHedgedOnlyIfItsLinkIsStalled`.
