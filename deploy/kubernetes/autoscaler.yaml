# Scales the workers with KEDA, from the slots that the pool needs. Not part of kustomization.yaml; see docs/sizing.md.
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: worker
spec:
  scaleTargetRef: {kind: StatefulSet, name: worker}
  # Enough workers for every pinned replica and its memory, which the metric does not count.
  minReplicaCount: 4
  maxReplicaCount: 400
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleDown:
          stabilizationWindowSeconds: 1800
          policies: [{type: Percent, value: 5, periodSeconds: 300}]
  triggers:
    - type: prometheus
      metricType: AverageValue
      metadata:
        serverAddress: http://prometheus:9090
        query: max(modelpool_controller_placement_needed_slots)
        # Needed slots per worker: 2 slots, of which a tenth is kept for failures.
        threshold: "1.8"
        # Only the leader exports the metric. Without one, the worker count stays as it is.
        ignoreNullValues: "false"
