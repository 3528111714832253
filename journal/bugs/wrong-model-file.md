# `deploy` served another file than the documented one

**Found by:** a model-run test of 0.5.0 with real libraries and Triton repositories.

**How it showed:** `previous/model.joblib` won over `fraud.joblib`, and `booster.json` over the pipeline in `model.joblib`. An MLflow model's own `model.py` was taken for a class.

**Cause:** The detector treated two depths as equal, and ranked formats by the order of an enum. It also had separate code for directories and archives, and `deploy` searched files that it did not pack.

**Fix:** One rule runs on a `FileTree` of a directory, an archive or the files to be packed. A tie between the formats without a fixed name is refused with the candidates, and `deploy` prints its choice.

**Tests:** `FormatDetectorTest.directoryAndItsArchivesHaveTheSameModel`, `boosterBesideAPickleIsAmbiguous` and `orderAndLinksOfAnArchiveDoNotChangeItsModel`.

**Cost:** A stored archive with such a tie no longer loads, even if the earlier guess was right.
