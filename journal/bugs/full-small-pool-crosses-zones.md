# A small, full pool sends many requests across zones

**How it shows.** In virtual time, with 12 workers in three zones, 18 to 21% of the request bytes cross zones during the surge (three seeds). The goal is 10%.

**Cause.** The pool is 90% full, with six shared slots in a zone, so a request often finds no idle slot in its own zone.

**Fix.** Open. [Request locality](../request-locality.md#small-pools) has the attempts.

**Test.** `ZoneEventTest.requestsOfASmallPoolStayInTheirZonesDuringTheSurge` is expected to fail.
