# A program's outputs may differ from its metadata

Suspected by a model-run review.

**Not a bug.** On a local cluster, outputs with another name, datatype or shape than the metadata reached the caller with the program's own name, datatype, shape and values, so nothing is misread. Data that does not fit its own shape gave `MODEL_FAILED`. Refusing the former would break programs with loose metadata.
