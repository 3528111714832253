# Workers that answered heartbeats but lost requests kept their replicas

**Found by** a model-run black-box test: with large packets lost in one zone, every request for its models failed, and `status`
said "settled".

**Cause.** The leader judged a worker only by its heartbeats and by links that stayed closed.

**Fix.** Gateways probe a worker that one of them ejects, and the leader moves the replicas of one whose links stall
([the design](../impaired-workers.md)). `settled` is false while a model's requests fail.

**Test.** `ImpairedWorkerTest`.
