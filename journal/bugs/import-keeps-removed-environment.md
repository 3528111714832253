# After a halt, `import` kept an environment that the configuration no longer named

**Found by:** a model-run retest of the version fixes on real processes.

**How it showed:** Version 2 dropped `EXECUTION_ENV_PATH` and halted. Version 3 then ran in the environment of version 1.

**Cause:** The record had only the last import's environment, which the halted import had cleared, so the stable version's environment looked like an operator's.

**Fix:** The record lists which environments of the retained versions came from the repository.

**Test:** `VersionChangeTest.recordKeepsTheOriginOfTheStableVersionsEnvironment`.
