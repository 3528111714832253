# Two patterns of `FileType` matched other files

**Found by:** a model-run test of 0.5.0 with real libraries and Triton repositories.

**How it showed:** A directory whose first file was `model.pt` never loaded, and an XGBoost model with a feature `compute_ms` was deployed as synthetic.

**Cause:** The TorchScript pattern ran from the outer ZIP header into the inner file, and the loose synthetic pattern preceded XGBoost's.

**Fix:** An entry's name ends at a control character, and XGBoost is tested first.

**Tests:** `FormatDetectorTest.archiveThatBeginsWithAPytorchFileIsAnArchive` and `typeFollowsFirstBytes`.
