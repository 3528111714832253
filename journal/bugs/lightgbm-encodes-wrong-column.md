# LightGBM's categories were applied to another column

Found by a model-run comparison with the libraries: a model with an ordered category column gave 130, 130, 130 for 110, 220, 330, and other valid models were refused.

**Cause.** The lists of categories were paired with the categorical features whenever their numbers were equal.

**Fix.** The pairing must agree with the model's ranges and the request's datatypes, or the request is refused ([design](../python-adapter-answers.md)).

**Cost.** A request can be refused if small integers are categories, until it sends those as text.

**Test.** `compare_adapter.py`, which `PythonModelsTest` runs.
