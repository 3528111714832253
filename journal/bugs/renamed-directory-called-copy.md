# A renamed cluster directory was refused as a copy of an unrelated cluster

**Found by** a model-run black-box test of the operator's tools.

**Symptom.** After `mv pool old` and a new `up --dir pool`, every command with `--dir old` advised to remove the "original" in `pool`.

**Cause.** The [check for copies](copied-directory.md) took any `cluster.json` at the recorded path for the original.

**Fix.** A manifest is refused only if it shares a node address with that one, and the message no longer advises a removal. Otherwise its paths are resolved in its own directory. Merely accepting it would let `up` and `down` kill the new cluster, because they find processes by `--data-dir`.

Addresses are chosen at random, so two clusters can share one by chance. The refusal then stays, because they cannot run together.

**Test.** `ClusterManifestTest.renamedDirectoryNamesNoFileOfANewClusterAtItsOldPath`. With real processes, `down`, `up` and `down` of the renamed cluster kept its key and left the new cluster running.
