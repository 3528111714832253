# Imported TorchScript models lost their configuration

**Found by:** a model-run test of 0.5.0 with real libraries and Triton repositories.

**How it showed:** An ensemble failed because its step had no `OUTPUT__0`, `class_count` had no labels, and a module that takes a dict or a list of strings rejected every request.

**Cause:** `import` deployed the bare file, so its tensors had the pool's names.

**Fix:** `PytorchModel` maps the declared tensors by Triton's three naming conventions.

**Tests:** `TritonBackendsTest`.

**Cost:** After a new import, clients use the names of `config.pbtxt`.
