# Imported FIL models ignored their parameters and remapped category codes

**Found by:** a model-run test of 0.5.0 with real libraries and Triton repositories.

**How it showed:** A classifier returned 0.68 where `output_class` and `threshold` define class 0. The codes 0, 1 and 2 gave 200, 100 and 200 instead of 100, 200 and 300.

**Cause:** `import` deployed the bare file, which the pool serves with its own conventions.

**Fix:** The artifact keeps the configuration, and `FilModel` follows FIL's source: codes pass through, every tree counts, and the output is a class, a score or probabilities, without dimensions of 1.

**Tests:** `TritonBackendsTest`, `PackingTest.filModelIsTheFileOfItsTypeAndKeepsItsParameters`.

**Cost:** The tensors get Triton's names. What 0.5.0 has stored is the bare file, which nothing tells from a deployed XGBoost or LightGBM model, so only a new import corrects it. Until then, its requests [are refused](old-import-answers-wrongly.md).
