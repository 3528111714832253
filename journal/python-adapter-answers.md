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
| Use the ranges, then the request's datatypes and values, and refuse what stays open | A default model with the categories 1 to 3 beside a count refused 43 of 100 training rows. A count just above its range selected the wrong column in 8 of 8 requests. In a batch, one caller's row could decide another's encoding. |
| Prefer the column whose range is exactly the list's codes | It is wrong if the training data lacked the last category and a count has that range. It was not built. |
| Use the ranges and the request's datatypes, never its values | This was chosen. |

The pairing is a function of the file and of which inputs are text. Text columns decide it if they match the lists. Otherwise it is the only pairing
that the ranges allow, or else LightGBM's default one: the categorical features, with any text columns. If none applies, every request of
that form is refused, and the message says to send the category columns as text. The load succeeds, so that text remains possible.
The cost is that an ordered column of numbers beside a flag needs text. Release 0.5.0 did not load such a model.

A model with a plain column of codes as its `categorical_feature` can have the same file as a default model, so no answer is right for both. The first design assumed the default,
and refused only a row whose assumed column had no category while another had one outside its own range. With 80 seeds, `compare_adapter.py` showed wrong answers for five models
(seeds 7, 17, 39, 46 and 71), in 17 of 5,046 answers.

| Option for these twin models | Outcome |
|---|---|
| Refuse every numeric request if the ranges allow another pairing | Not built. Every default model with a flag would need text, even with the categories 10, 20 and 30. |
| Refuse a row that any other pairing explains | Not built. A flag fits every list, so most rows of a model with the categories 1 to 5 would be refused. |
| Consider only the pairings whose columns reach as high a code as the default's, and refuse a row if one of them knows a value and encodes it differently | This was chosen. With 80 seeds, none of 4,794 answers differs. |

Values can only refuse a row. They never select the pairing.

## Boosters inside other models

A booster that was fitted on category columns needs them again, but a pipeline may create them itself, from other values. Following each
wrapper's structure would fail on the user's own classes. Both libraries reject plain columns where they expect categories, so the adapter
first passes the plain data frame, and after an error one with the boosters' categories. Such a model pays for a failed call in each request.

A wrapper that records no column names first got its booster's, which swapped the columns of a pipeline that builds the data frame from an array.
The load now sends one array through the model, and uses the booster's names only if the booster receives an array.

## Interrupted calls

A signal handler can raise an exception between any two instructions of the main thread, so no order of assignments keeps a receive buffer
consistent. Ending the interpreter after such an exception is safe, but fails a request whose model has handled its own timeout. A thread
for each exchange keeps the connection intact. The frames are numbered too, so that any other cause of a surplus frame ends the process.
