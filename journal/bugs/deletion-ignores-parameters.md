# Deletions and drains ignored `dry_run` and misspelled parameters

**Found by** a model-run black-box test of the operator's tools: `DELETE /v1/keys/NAME?dry_run` revoked the key.

**Cause.** Each route had to check its parameters, and only those for the pool and for backups did.

**Fix.** `RouteTable` answers 400 to any parameter that a route other than `GET` does not declare.

**Test.** `MemberChangeTest.changeWithAnUnknownParameterIsRefused`.
