# `triton_python_backend_utils` and the imports differed from Triton's

**Found by:** a model-run test of 0.5.0 with real libraries and Triton repositories.

**How it showed:** `get_model_dir()` lacked the version, so a model read another file of the same name. Relative imports, shared modules, a second `model.py`, `auto_complete_config`, `MetricFamily`, `Logger.INFO`, the configuration's defaults and numbers in text outputs failed.

**Cause:** The module was written from the usual examples instead of the backend's source.

**Fix:** Every name that `pb_stub.cc` and the backend's Python module export now works or raises an error that names it. The model is imported as a module of its version's package. The comparison also showed that undeclared outputs were returned, and that a call's missing output was no error.

**Tests:** `TritonRuntimeTest.pythonModelFindsItsFilesAndCompletesItsConfiguration`.
