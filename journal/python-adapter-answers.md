# Keeping the Python adapter's answers equal to the libraries'

A comparison with the libraries found six ways in which the adapter changed an answer. `compare_adapter.py` now generates models from
seeds, and compares each form of request with the library's own result. It calls the adapter directly, because a deployment for each of
its models would take minutes.

## Which columns of a LightGBM model are categories

The file has a list of values for each column of the dtype `category`, in order, but not the columns' indexes. `categorical_feature` is
another set: it omits ordered columns, and may name plain integers. The file does not say whether the user or the default chose it.

| Option | Outcome |
|---|---|
| Pair the lists with `categorical_feature` if the counts agree (0.5.0) | It gave wrong answers, and refused every model with a `pandas.cut` column. |
| Refuse at load unless the recorded ranges allow one pairing | A column of zeros and ones fits any list, so most ordinary models would be refused. |
| Take the pairing that best fits the request | An unseen category in an ordinary model would select a wrong pairing. |
| Use the ranges, then the request's datatypes and values, and refuse what stays open | This was chosen. |

Text columns decide the pairing. With numbers, LightGBM's default pairing is used unless another explains the request as well. Then the
request is refused, and the message says to send the category columns as text. That can hit an ordinary model, such as one with the
categories 1 and 2 beside a flag, for the row (1, 1). A refusal was preferred to a guess.

The first version fell back to the default pairing whenever no pairing explained a request. Seven seeds passed, but 140 showed wrong answers for
ordered categories that the request's datatype had rounded. It now refuses if any other column has a category outside its range.

One guess remains. If a model was not trained with the default pairing, the request may happen to fit the default one better, because it has
values that the training data lacked, or because the training data lacked the first or last value of an ordered column. Text avoids that too.

## Boosters inside other models

A booster that was fitted on category columns needs them again, but a pipeline may create them itself, from other values. Following each
wrapper's structure would fail on the user's own classes. Both libraries reject plain columns where they expect categories, so the adapter
first passes the plain data frame, and after an error one with the boosters' categories. Such a model pays for a failed call in each request.

## Interrupted calls

A signal handler can raise an exception between any two instructions of the main thread, so no order of assignments keeps a receive buffer
consistent. Ending the interpreter after such an exception is safe, but fails a request whose model has handled its own timeout. A thread
for each exchange keeps the connection intact. The frames are numbered too, so that any other cause of a surplus frame ends the process.
