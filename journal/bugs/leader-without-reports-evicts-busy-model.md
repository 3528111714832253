# A leader that hears no gateway evicts a busy model for an idle one

**Found by:** a model-run black-box test of the core.

**How it showed:** Two of three replicas left for standby replicas of another model, and 126 of 225 requests got
`NO_CAPACITY`.

**Cause:** 5 s without a report counted as no demand.

**Fix:** No elastic replica is demoted while a gateway may be serving without reporting.

**Cost:** Meanwhile, standby replicas get no memory back from elastic ones.

**Test:** `MissingReportsTest.silenceOfTheGatewaysIsNotTakenForALackOfDemand`.
