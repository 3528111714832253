# `POST /v1/keys` ignored a misspelled field

**Found by** reading, during a model-run check of durability on 0.5.0. A key with a misspelled `tenant` was created for another tenant.

**Cause.** Only tokens checked their fields.

**Fix.** Keys and changes of members get 400 for an unknown field too.

**Test.** `StoredObjectsTest.credentialsRefuseAMisspelledFieldAndALimitedToken`.
