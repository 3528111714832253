# Three wrong answers of Python models

**Found by:** a model-run black-box test, before the release.

| How it showed | Cause | Fix |
|---|---|---|
| An `XGBClassifier` that had stopped early gave another class than in the library | The estimator predicts with the trees up to `best_iteration`, and a `Booster` with all | A file that an estimator has saved uses its best iteration |
| A LightGBM model with a category column gave -0.001 for 4.998 | Both libraries map a data frame's values to codes, and take an array's numbers as codes | The adapter maps them with the categories in the model, or refuses the load if it cannot tell their columns |
| After `predict` had forked, the next request got the child's result | Both processes returned into the adapter, and replied | A process other than the interpreter exits when it leaves `predict`, and cannot call a model |

**Tests:** the cases `stopped` and `lightgbm` of `PythonModelsTest`; `PythonRuntimeTest.tensorsParametersAndErrorsPassBothWays`.
