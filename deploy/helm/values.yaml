image:
  # Required. Build the image from deploy/Dockerfile.
  repository: ""
  # The default is the chart's appVersion. A worker group with "python: true" uses this tag with the suffix -python.
  tag: ""
  pullSecrets: []

# A new image must reach the roles in the order store, controller, worker, gateway. The roles after this one keep the
# pods that they have. README.md has the commands.
upgradeThrough: gateway

# The values of the node label topology.kubernetes.io/zone, such as [eu-west-1a, eu-west-1b, eu-west-1c]. Each worker
# group then has one Deployment in each zone. Without zones, each Kubernetes node counts as a zone, so that a reserve is
# never on one node. Each of these zones reads each artifact from the store, so list the real ones in a large pool.
zones: []

# A secret with the key admin.token.
adminTokenSecret: admin-token

tls:
  # false sends tokens, keys and requests unencrypted, and lets any pod join the pool.
  enabled: true
  # Each role reads the secret ROLE-tls, with ca.crt, tls.crt and tls.key. With a cert-manager issuer that fills in
  # ca.crt, such as {name: modelpool, kind: Issuer}, the chart requests these secrets. Every certificate of that issuer
  # can act as a node, so use it for nothing else.
  issuerRef: {}
  # Further names for the certificates that the chart requests.
  extraHosts: {controller: [localhost], gateway: []}

s3:
  # Such as s3://models/pool-a. With a URL, the chart runs no stores.
  url: ""
  # Empty for Amazon S3.
  endpoint: ""
  region: us-east-1
  # A secret whose key "credentials" is an AWS credentials file.
  credentialsSecret: s3-credentials

# Each role, and each worker group, also takes extraArgs, extraEnv, podAnnotations, nodeSelector, tolerations and
# priorityClassName.
store:
  replicas: 3
  storage: {size: 200Gi, className: ""}
  resources: {requests: {cpu: "1", memory: 1Gi}}

controller:
  # After the bootstrap, another number also needs "modelpool members": add a controller after its pod has started, and
  # remove one before its pod goes.
  replicas: 3
  storage: {size: 10Gi, className: ""}
  resources: {requests: {cpu: "2", memory: 3Gi}}

gateway:
  replicas: 4
  # Holds the policy, by which a gateway notices that the controllers have lost changes.
  storage: {size: 1Gi, className: ""}
  resources: {requests: {cpu: "2", memory: 1408Mi}, limits: {cpu: "2", memory: 1408Mi}}
  serviceType: ClusterIP

# The defaults of every worker group. There is no number of workers here, because each upgrade or rollback would then
# undo "kubectl scale" and the autoscaler.
worker:
  # Give a slot two CPUs: a core has two hardware threads, and loads run beside the requests.
  slots: 2
  # For models. The container needs about 1 GiB more.
  memoryGiB: 3
  # The artifact cache. The pod requests this much ephemeral storage, and memoryGiB more for unpacked archives.
  cacheGiB: 12
  resources: {requests: {cpu: "4", memory: 4Gi}, limits: {cpu: "4", memory: 4Gi}}
  # For a model's worker_selector, in addition to the label group=NAME.
  labels: {}
  # Runs the code of Python models and programs, which gets the worker's user and network.
  allowProcessRuntime: false
  # Uses the image that has Python. It needs allowProcessRuntime.
  python: false
  # SYS_NICE ranks the event loop and critical models above other threads, and IPC_LOCK locks the pages of verified
  # files. The Pod Security level "baseline" allows neither.
  capabilities: [SYS_NICE, IPC_LOCK]
  rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  # Needs KEDA, and a Prometheus that scrapes the controllers.
  autoscaling:
    enabled: false
    # With its namespace, because KEDA resolves it in another: http://prometheus.monitoring.svc:9090
    prometheusUrl: ""
    # The slots that this group needs. The default counts the whole pool, so it suits only one group.
    query: max(modelpool_controller_placement_needed_slots)
    # In each zone. The minimum must hold every pinned replica and its memory, which the query does not count.
    minReplicas: 4
    maxReplicas: 400

# By name. Each entry overrides values of "worker". To drop the group "default", set it to null.
workerGroups:
  default: {}
