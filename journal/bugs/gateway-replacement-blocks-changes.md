# Replacing gateways one at a time blocked every change, and each exit cost quota

**Found by** model-run black-box tests. After a quick replacement of two gateways, every change got 503. After each SIGTERM, a third of every quota was missing for 4 s (66 refusals).

**Cause.** A drained gateway exited at once. It stayed a voter for 10 s, and never confirmed the revision that passed on its share.

**Fix.** After its drain a gateway asks to be removed, and keeps voting until that is fenced (`GatewayCoordinator.leavePool`). This is an ordinary change of gateways. Counting a gateway as stopped on its own word was rejected, because it has the hazards of a forced removal.

The first version removed every leaving gateway. A model-run test of the fix restarted one of two while the other was dead: only the dead one remained, and every request got 429. So a gateway stays a member if the others could not fence its return, or are a single one (`restartBesideACrashKeepsChangesAndQuotas`).

**Cost.** The exit takes up to 10 s longer while another gateway is unreachable, and up to 4 s just after the controllers have stopped. A restarted gateway needs a controller to be registered again.

**Tests.** `GatewayMembershipTest.rollingReplacementNeedsNoForcedRemoval` and `gatewaysThatExitTogetherLeaveTheirSharesAndVotes`.
