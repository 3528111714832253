# A repeated `revoke MODEL LABEL` also revoked the good version

**Found by** a model-run check of the operator's tools on 0.5.0. The first command got 503 and moved the label back. The repetition, which the manual asks for, then left the model without a version.

**Cause.** The command resolved the label anew, and its second request had another body and revision, so the leader saw no repetition.

**Fix.** The leader identifies such a request by its author and its summary, and acknowledges the first revocation. Where it cannot tell a repetition from a new intent, `LabelRevocations` waits for the fence and refuses with the digest: if the label has returned and not moved since, or if the model has changed after an unacknowledged revocation. Answering "No changes" was rejected, because an operator who does mean the second version would take that for its revocation. A revocation also records its labels, so that the command can be repeated with a label that is gone.

**Cost.** A version whose label has just returned must be revoked by its digest. If the 200 of the first command was lost and someone has moved the label since, the repetition still counts as a new command.

**Test.** `StoredObjectsTest.repeatedRevocationOfALabelRevokesNoSecondDigest` and `labelOfANewVersionIsRevokedOnlyIfTheEarlierRevocationHasSucceeded`; `GuidesTest` revokes a label that is gone.
