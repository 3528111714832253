# Cancelled metadata calls exhausted the heap of a gateway

**Found by** a model-run test of clients and connections.

**Symptom.** 93,000 cancelled `ModelMetadata` calls for a loading model made the gateway exit.

**Cause.** Nothing removed a wait from `SignatureWaits` when its call closed. A raw tensor, which also waits for a signature, had the same leak.

**Fix.** `Router.awaitSignature` returns the action that cancels the wait, and every caller runs it at its end. A metadata call holds a permit of its key while
it waits.

**Test.** `CallerLimitsTest.cancelledCallsStopWaitingForASignature`, `OnDemandLoadTest.cancelledMetadataCallStopsWaiting`.
