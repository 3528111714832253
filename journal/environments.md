# Environments

## Problem

A model that brought its libraries had to pack them into its own archive. For scikit-learn that was 406 MB, unpacked for each replica in
14 to 17 s, and an environment with PyTorch exceeded the 50,000 entries that a model process can pin.

## How an environment is approved

| Option | Consequence |
|---|---|
| A field of the model, like `threads` | A change would reach all versions at once, without a rollout, and a result's digest would not say what produced it |
| A part of the replica's version, like `runtime` | Rollouts work. But every check of a version's approval, in gateways, rollout records and the leader, would need a second list |
| **The approval is of the pair** (chosen) | Revoking an environment revokes the digests that use it, so the existing fence covers it. A new environment is a new digest, and so a rollout |

The same digest can still be approved again with another environment. A worker that has missed that revision would serve the old one
to a gateway that has it, so each dispatch names the environment, and the worker compares it.

## Integrity

A model's archive has every file mapped and checked before each result. That does not scale to 47,000 files that many processes
share. An environment is unpacked from verified bytes, made read-only, watched with inotify, and then read once more to close the
gap before the watch. The worker asks the watch before each result, with one system call. A page that a faulty disk returns later is
not detected, as for the host's own libraries. After a restart nothing has watched the files, so they are unpacked again.

## Load time

The environment had PyTorch, scikit-learn, XGBoost, LightGBM, MLflow and ONNX Runtime: 1.5 GB in 47,000 entries, and 481 MB as
`conda-pack`'s tar.gz. On three CPUs, a TorchScript model was ready after 20 s, of which 17 were for fetching and unpacking.

Further models first took 3.0 to 3.1 s after their process had started, against 2.1 to 2.3 s with the host's interpreter. The files' times
were preserved, so bytecode was not suspected, but `python -v` showed 204 stale modules. Python's `tarfile` rounds a time in the header and keeps the
exact one in an extension, and bytecode names the truncated one. With the extension, three alternating loads took 2.15 to 2.21 s, against 2.05 to 2.36. A writable cache of bytecode would
have hidden this, and let one model change another's code.
