# A conditional change of one model could overwrite another during an upgrade

**Found by:** a model-run review of the per-model admin API. It was reproduced in a unit test, not on real processes.

**How it showed:** A client read a model under a new leader, a leader of 0.4.0 then changed that model, and the client's `PUT` with
`If-Match` reached a new leader again. It got 200, and the change in between was lost.

**Cause:** Release 0.4.0 stores no revision in a model, and every such model had the revision 1, before and after the change.

**Fix:** Such a model has the pool's revision at the current leader's election. Only another leader can change it without storing a
revision, and that raises this value. The price is a needless 412 for an unchanged old model after a change of leader. Storing a revision
in every model at the election would avoid that, but would rewrite the whole policy.

**Test:** `ModelRoutesTest.changeUnderALeaderThatStoresNoRevisionsIsNotOverwritten`.
