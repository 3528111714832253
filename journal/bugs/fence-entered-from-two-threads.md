# The leader stopped acknowledging changes

**Symptom.** With 20 concurrent writers and 50,000 models, the leader logged a `ConcurrentModificationException` in
`LeaseAuthority.completeAcknowledgements`, and answered no change afterwards.

**Cause.** A change is parsed on a virtual thread, and then committed on the event loop. The stage that waits for the gateways
followed with `thenCompose`, which runs on whichever thread comes last. That was the virtual thread when the commit finished
first, and always for a repeated request whose change was already committed. Two threads then changed the list of waiting
acknowledgements, which was left with a null.

**Fix.** Every method of `StateWriter` moves to the event loop if another thread calls it, so no route depends on where a stage runs.

**Test.** `LeaderTermTest.acknowledgementThatIsAwaitedOnAnotherThreadReachesTheFenceOnTheLoop`.
