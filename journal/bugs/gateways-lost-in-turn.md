# Gateways that were lost and replaced one at a time blocked every change

**Found by** a model-run black-box test: with a loss every 12 s, changes got 503 after the third, and all non-critical quotas
were 0 after the fifth.

**Cause.** A dead gateway kept its vote for 30 s beside that of its successor, until the dead were a majority.

**Fix.** The successor takes the dead gateway's vote and share, one lease after the loss ([the design](../gateway-replacement.md)).

**Tests.** `GatewayReplacementTest`, and `ReplacementRun` in 2% of the simulator's seeds.
