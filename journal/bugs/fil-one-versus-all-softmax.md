# FIL models applied softmax to one-versus-all scores

Found by a model-run retest of the adapter before its release: a probability was 0.757 instead of 0.608.

**Cause.** The adapter computed the probabilities of each multiclass objective from raw scores.

**Fix.** The library computes them, except for XGBoost's `multi:softmax`, which returns only labels.

**Test.** `check_one_versus_all` in `check_triton_backends.py`.
