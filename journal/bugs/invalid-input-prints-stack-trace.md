# Some invalid inputs printed a stack trace

**Found by** a model-run black-box test of the operator's tools: four of about 85 invalid inputs, which it did not record.

**Symptom.** A search with 1,398 combinations of a client command's argument and an invalid value, and about 35 inputs to the nodes and other commands, found three. Whether they include all four is unknown. `bench`, `demo`, `host` and `measure` were not searched.

| Input | Cause | Fix |
|---|---|---|
| `--controllers controller_0` | `Address` accepts hosts that the JDK's HTTP client refuses | `ClusterOptions` checks that a URL can name the host |
| `--store http://127.0.0.1:99999` | `URI` accepts any port | `StoreLocation` checks the port, also that of `--s3-endpoint` |
| A `cluster.json` without its fields | Missing fields were read as null | They are required |

Each now gives one line and exit status 2.

**Test.** `InvalidInputTest`.
