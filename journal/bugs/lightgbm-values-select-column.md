# A request's values selected LightGBM's category column

Found by a model-run retest of the adapter before its release: a count above its training range gave 203.5 for 104.0, and a default model refused 43 of 100 training rows.

**Cause.** Each request got the pairing of lists and columns that best explained its values.

**Fix.** The pairing depends only on the file and on which inputs are text ([design](../python-adapter-answers.md)).

**Cost.** An ordered category of numbers must be sent as text if another column could have its codes.

**Test.** `compare_adapter.py`, which `PythonModelsTest` runs.

**Second fix.** If `categorical_feature` names a plain column and omits a category column of small integers, the file can equal that of a default model, and numeric requests got wrong answers.
A row is now refused if such a twin model knows one of its values and encodes it differently. `check_twin_models` in `compare_adapter.py` tests that.

**Its cost.** A default model that has such a twin, such as one with the categories 1 and 2 beside a flag, needs its categories as text. Release 0.5.0 answered it rightly.

**A bug of the second fix.** A model-run test of an upgrade found that a default model with a flag, the categories 0 and 1, and the months 1 to 12 was refused. The list of months was allowed to move to any other categorical feature,
even one with two codes. That feature must now reach as high a code too. `check_categories_after_twin` tests that.

**Still open.** A twin whose training data lacked its last category is not considered, and neither is a row in which each differently encoded value is unseen.
