# A Helm chart in place of plain manifests

## Problem

A review of the manifests of 0.4.0 against Kubernetes' behavior found these faults, and the manifests had no settings for zones,
kinds of workers or S3.

| Fault | Now |
|---|---|
| Workers had no zone, so a whole reserve could lie on one node | A Deployment for each listed zone. Without zones, the node's name is the zone |
| Four slots shared a quota of four CPUs with the loads, and the autoscaler assumed two | `slots` is a value, and the autoscaler's threshold follows from it |
| A StatefulSet never replaces the pods of an unreachable node | Workers are Deployments |
| The 12 GiB cache was not requested | The request for ephemeral storage follows from the cache's size |
| One `apply` rolled all roles at once | `upgradeThrough`, and a refusal of any other order |
| The worker was process 1, and left a zombie for each killed supervisor | `tini` |
| KEDA could not resolve `prometheus` | A host without a namespace is refused |
| The image's ahead-of-time cache held adapters for the builder's CPU, which raise `SIGILL` on an older one (JDK-8388703) | `-XX:-AOTAdapterCaching` in every JVM. Not tested on another CPU again |
| An `OTEL_` variable without support, which a platform may set in every pod, stopped the gateway | A warning |

## Options

**The order of an upgrade.** A hook Job could wait between the roles, but needs an image with `kubectl` and rights in the cluster.
Holding back the later roles silently would make a successful `helm upgrade` incomplete. A tag for each role would give an old image
the new chart's arguments. So the operator names the step, and a later role is rendered from its live pod template.

**The number of workers.** A value would be applied again by every upgrade and rollback, and would undo `kubectl scale`. Copying the live
number with `lookup` still fails on a rollback, which applies the stored number. So the chart has none. For the same reason a group that
leaves the values stays until it is scaled to 0: otherwise the first use of `zones` would replace 100 workers with three.

**The zone of a gateway.** A StatefulSet for each zone would know its zone on any Kubernetes, but the StatefulSets would roll at the
same time, and with one gateway in each zone all would stop together. One StatefulSet reads the zone from the pod's label instead.

**The order of `tini` and `setpriv`.** With `no_new_privs`, a program keeps only the capabilities that its predecessor had, and `tini`
has no file capabilities. So `setpriv` runs first and makes them ambient.

## Checks

- `system-tests/kubernetes/check_chart.py` passed with Helm 4.2 and the API server, controller manager and scheduler of Kubernetes 1.34.
  Its first run showed that the refusal named the controllers as the next step while the stores were not upgraded either.
- The rendered commands of three stores, three controllers, a gateway and three workers ran once as processes, each in a PID namespace,
  as user 10001 with `no_new_privs`. The pool bootstrapped, passed its readiness probes and served over TLS. A worker's JVM had exactly
  `SYS_NICE` and `IPC_LOCK`, and exited with 0 within 3 s of a SIGTERM to `tini`.
- Never run: `docker build`, a kubelet, KEDA, cert-manager, Helm 3.
