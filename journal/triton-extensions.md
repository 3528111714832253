# Triton's repository format and client calls

## Problem

`tritonclient`'s index, statistics and streaming calls failed, `class_count` was refused, and a Triton repository had to be
converted by hand.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Parsing `config.pbtxt` | A parser of the text format without a schema | Protobuf's parser needs Triton's schema, and cannot list the fields that a subset lacks, which the import must name |
| A setting that the pool lacks | Named and ignored; the model is refused only if its answers would differ | Refusing all would stop nearly every repository at `instance_group` |
| Several served versions | The second is a canary of 0% | A model for each version changes the clients' names |
| Streaming | Each message becomes the exchange of an ordinary `ModelInfer` call, so the gateway and the proxy share one class, and every limit applies unchanged | A call type of its own in both |
| The order of a stream's replies | That of the requests | The order of completion: an early refusal has no request id, so a client could not match it |
| A client that sends faster than it reads | The stream ends at 4,096 pending requests, which count as streams of the server | Withholding the window leaves up to 2 MiB of unparsed requests outside every budget |
| Classification | In the model process, for every runtime | At the gateway, the labels would travel in every replica table, and the sorting would use its CPU time |
| `priority` | Above 1 is `bulk`, for requests that are admitted after their body | Changing the rank of an admitted request, or admitting it twice |
| The index of a large pool | Refused above 200 models | A listing of 50,000 names on the routing thread |

The first run of the guide found that a pipeline's child calls freed
their inputs twice in a real gateway, which the simulated one had not shown.
