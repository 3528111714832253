# A request's values selected LightGBM's category column

Found by a model-run retest of the adapter before its release: a count above its training range gave 203.5 for 104.0, and a default model refused 43 of 100 training rows.

**Cause.** Each request got the pairing of lists and columns that best explained its values.

**Fix.** The pairing depends only on the file and on which inputs are text ([design](../python-adapter-answers.md)).

**Cost.** An ordered category of numbers must be sent as text if another column could have its codes.

**Test.** `compare_adapter.py`, which `PythonModelsTest` runs.

**Still open.** If `categorical_feature` names a plain column and omits a category column of small integers, the file can equal that of a default model. Numeric requests
then get wrong answers, as in 0.5.0. `PythonModelsTest.lightGbmModelThatOmitsACategoryColumnGivesItsLibrarysAnswers` is expected to fail.
