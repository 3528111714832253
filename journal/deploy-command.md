# One command from a file to a serving model

## Problem

A first model took four commands, a pool file and a copied digest. Triton and MLflow directories and `model.tar.gz` did not load,
and an ONNX file without `runtime` was parsed as a synthetic model.

## Who detects the format

| Option | Verdict |
|---|---|
| Only `deploy` | A pool file without `runtime` would still fail |
| The worker, with `runtime: auto` | Spare processes, sharing and the choice of workers depend on the runtime before the artifact is fetched |
| The leader, with range reads | One HTTP call or more for each new digest, in a change of up to 200,000 models |
| **The store, for 400 digests in a call** | Chosen. For S3 the leader does the range reads itself |

The policy stores the result, and a model whose active digest is unchanged keeps its runtime. So a stored policy keeps its meaning,
and a revocation needs no store. Refusing an artifact of unknown format was rejected: detection knows only the usual forms, and
such changes were accepted before. They get a warning, and only a dry run fails.

`FormatDetector` is the one implementation for the CLI, the store and the model process. In the last it runs on a single file only
after the runtime's own parser has failed, so a wrong guess cannot stop a model that used to load.

## Archives

`java.util.zip.ZipFile` needs a local file, hides the Unix modes, and refuses a whole archive for one name in a legacy encoding.
Commons Compress would have added three jars to the class path of every model process. `ZipReader` and `TarReader` stream from any
`ByteSource`, and replace the separate parser of the modes. A tar file has no directory, so unpacking became a single pass: links
are created at once, and each parent directory is checked for them.

A packed directory is not compressed, and has fixed times, so its digest depends only on names and contents.

## Versions

A label is a key of the model's entry that the gateway resolves, so workers see only digests. The next number counts revoked
versions too; otherwise a client that pins `2` would get another model after a revocation and a deploy.

A request for an approved, inactive version keeps `NO_CAPACITY`, like a model without a digest. `UNKNOWN_MODEL` was written first
and taken back: a gateway that has yet to apply a `rollout start` would give a 404 on which no client retries, unless every
activation waited for the fence. Loading such a version on demand needs planner state for each version, and was not built.

## Logs

Workers keep the output, and the leader asks on demand; sending every line would let one model load the leader. Tagging lines
inside the model process would miss native output and the last words before a kill, so each process has a pipe, and one thread
polls them all. Events cut a long message at its end, which is where a traceback has its cause; they now cut the middle.

## Time

A model of 512 MiB took 7.8 s on three shared CPUs, where one SHA-256 pass took 0.54 s. The bytes are hashed at least five times: for the
digest and the chunks by the command and again by the store, and once by the worker. That is 2.7 s before any copy, sync or parse.
The command skips the upload of a file that the store has. Sending while hashing would need the store to accept an upload whose
digest follows its body, and was not tried.

A good version after a first one that never loaded took about 12 s instead of 1 s, because it goes through the trial of a rollout. After the later changes to
rollouts that no longer shows: on a busy machine, one such deployment of a Python model took 5.4 s, and a first one 6.4 s. In virtual time it takes 1.1 s, against 1.3 s.
