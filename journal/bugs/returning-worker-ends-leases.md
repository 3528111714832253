# A worker that returned from a long pause ended the gateways' leases

**Found by** a model-run black-box test of the fix in `duplicate-gateway-id.md`: after a pause of over 190 s, requests for other workers got `POLICY_STALE` for up to 0.2 s.

**Cause.** `WorkerClock` counted the possible drift since the worker's last message as time that the gateway's clock had lost.

**Fix.** It ends a lease only for a difference that drift cannot explain. A delayed message no longer ages the estimate, because drift is measured between the worker's own timestamps.

**Cost.** A stop of the gateway's clocks is underestimated by 2% of the time between the worker's messages.

**Test.** `StoppedClockTest.workerThatReturnsFromALongPauseEndsNoLease`.
