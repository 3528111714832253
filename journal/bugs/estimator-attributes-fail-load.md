# An estimator's own attributes failed its load

Found by a model-run retest of the adapter before its release: an integer `steps`, or `feature_names_in_ = None`, raised a `TypeError`.

**Cause.** The adapter assumed that attributes with those names have scikit-learn's meaning.

**Fix.** Only a `Pipeline` has its steps read, and `None` means that there are no names.

**Test.** `compare_adapter.py`, which `PythonModelsTest` runs.
