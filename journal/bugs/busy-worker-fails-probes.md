# A busy TLS worker failed its probes and could not join a new leader

Found by a model-run black-box test of nodes: 10 of 10 probes took over 1 s.

**Cause.** The handshake thread ran with `SCHED_IDLE`, beside slots at nice -10.

**Fix.** It runs at nice 0, on the shared slots' CPUs: 0 of 10. The rank of critical models would let a flood of handshakes take half of a slot.

**Cost.** Handshakes outrank non-critical models on one CPU.

**Test.** `CpuIsolationTest.handshakesAreNotIdleWork`.
