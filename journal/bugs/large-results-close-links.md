# Six large results closed all of a worker's links

Found by a model-run black-box test of requests: at 1 Gbit/s, critical requests got `WORKER_LOST`.

**Cause.** 160 MiB of pending bytes counted as a peer that does not read, and a payload link took the main link with it.

**Fix.** Such a link closes only after 2 s without progress. Above 80 MiB the worker refuses its attempts as busy. A closed payload link loses only its own attempts.

**Test.** `LinkTest.backlogOfLargeMessagesClosesOnlyALinkWithoutProgress`, `WorkerSlotsTest.attemptsDoNotStartWhileTheirLinkIsBackedUp`, `DispatchChannelTest.closedPayloadLinkLosesOnlyItsOwnAttempts`.
