# A worker's reused address kept every starting gateway unready

**Found by** a model-run test of faults in the pool's core.

**Symptom.** After a worker with a new id had taken a stopped one's address, a restarted gateway never became ready, and logged about 40 closed links a second.

**Cause.** A starting gateway waits until no link has opened for a second. The link for the old id opened, failed the check of its identity, and opened again.

**Fix.** Only a worker's first link counts as progress, and a link that another worker has answered is dialled with the longest backoff. The old id stays in the
directory until it expires or is removed.

**Test.** `WorkerLinksTest.workerAtAnotherOnesAddressDoesNotKeepTheGatewayUnready`.
