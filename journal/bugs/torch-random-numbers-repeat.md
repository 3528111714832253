# Interpreters drew the same random numbers from PyTorch

Found by a model-run comparison with the libraries: half or more of 24 samples repeated another.

**Cause.** Only NumPy's generator was seeded after a fork.

**Fix.** PyTorch's is too.

**Test.** `compare_adapter.py`, which `PythonModelsTest` runs.
