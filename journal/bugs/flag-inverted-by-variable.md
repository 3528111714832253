# A flag that was also true in the environment became false

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** With `MODELPOOL_DRY_RUN=true`, `artifacts gc --dry-run` deleted. With `MODELPOOL_REQUIRE_KEY=true`,
`--require-key` turned the check off.

**Cause:** picocli sets a flag to the opposite of its default, and the variable was its default.

**Fix:** An option on the command line gets no default from the environment.

**Test:** `EnvironmentDefaultsTest.flagStaysTrueWhenItsVariableIsTrueToo`.
