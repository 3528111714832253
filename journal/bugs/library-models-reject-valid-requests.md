# Saved models deployed, and rejected valid requests

Found by a model-run comparison with the libraries. `compare_adapter.py`, which `PythonModelsTest` runs, tests these fixes.

| How it showed | Cause | Fix |
|---|---|---|
| A booster with categories in a pipeline or search rejected every request | Only the pickle's top object was inspected | All objects are, and the data frame gets their category columns |
| A pipeline that begins with the user's transformer rejected its columns | It records no names | Several inputs become a data frame anyway |
| A `KeyError` for a row of zeros failed the load | Only three types of exception were expected | Any is |
| LightGBM rejected names with spaces | It stores underscores | Both spellings are accepted |
| A missing text category could not be sent | Text has no NaN | An empty text is missing |
| XGBoost 3.1 rejected accented categories | It saves them incompletely | The load fails with that cause |
| KMeans rejected the `FP32` of its metadata | It takes only its own dtype | The input is widened if only `FP64` works |
| MLflow rejected dates, arrays, binary data, text tensors, a full matrix, and columns without a signature | The signature's types were ignored | Each input is converted to its type |
| MLflow's records, dates and vectors, and TorchScript's nested results, failed every request | They were not converted, and unrequested outputs were encoded too | They are converted, and only if requested |
| A module that needs a GPU gave `BAD_REQUEST` | Every `RuntimeError` blamed the request | Errors about devices and backends blame the model |
