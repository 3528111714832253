# `import` failed for identical versions, and did not report a step's unserved version

**How it showed.** The first import of a model whose two highest selected versions were the same file was refused, because its canary was
its active digest. An ensemble whose step named a version that the pool does not serve was imported without a note, and then failed every request.

**Cause.** Commands drop a canary that has become the active digest, but did so only for a model that exists. Nothing read the steps.

**Fix.** The creation of a model drops such a canary too, so both labels name one digest. After all imports, each step with a version is
compared with the entry that the import has sent for its model, or else with the pool's.

**Test.** `ImportTest`.
