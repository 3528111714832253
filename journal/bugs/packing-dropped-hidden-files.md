# `import` and `deploy --environment` dropped hidden files

**Found by:** a model-run test of 0.5.0 with real libraries and Triton repositories.

**How it showed:** A model lost its `.env` without a note, and answered with its defaults.

**Cause:** `ZipPacker` applied the filter for a user's working directory to everything that it packed.

**Fix:** The caller chooses the filter. Repacking keeps every file, and `import` keeps hidden ones. Two different files of one name are refused.

**Tests:** `PackingTest.repackingForAnEnvironmentKeepsEveryFile` and `pythonModelKeepsItsFilesAndNamesItsEnvironment`.

**Cost:** A Triton Python model's hidden files now reach the store.
