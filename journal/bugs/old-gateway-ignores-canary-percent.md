# During an upgrade, a canary of 1% answers a third of the requests

Found by a model-run black-box test of upgrades, with a gateway of 0.2.1.

**Cause.** That release does not know `canary`, and nothing checked the gateways' release.

**Fix.** A gateway's hello has its schema version, and `SchemaCheck` refuses a newly used key while an older gateway is connected.

**Cost.** Gateways of 0.3.0 send no version either, so such keys wait for their upgrade too. A gateway without a session is not checked.

**Test.** `NodeSessionsTest.refusesANodeOfAnUnsupportedRelease`; such a gateway is now refused.
