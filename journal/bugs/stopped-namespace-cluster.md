# Commands for a stopped namespace cluster left the machine

**How it showed.** After `down` of a cluster with `--namespaces`, a command with its `--dir` got HTTP 404 instead of a connection error. The request, with
the cluster's admin token, had reached a host that was no part of the cluster.

**Cause.** `down` deletes the route to the cluster's part of 198.18.0.0/15, so its addresses follow the default route.

**Fix.** A command refuses to take addresses from a `cluster.json` whose namespaces do not exist. Other programs that use those addresses are not protected.

**Test.** `ClusterManifestTest.addressesOfDeletedNamespacesAreRefused`.
