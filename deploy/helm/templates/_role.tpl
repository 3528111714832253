{{/* The headless Service and the disruption budget of a role. Takes a dict with role, ports and maxUnavailable. */}}
{{- define "modelpool.createRoleObjects" }}
---
# Gives each pod of a StatefulSet a DNS name, also before it is ready.
apiVersion: v1
kind: Service
metadata: {name: {{ .role }}, labels: {app: modelpool, role: {{ .role }}}}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: modelpool, role: {{ .role }}}
  ports:
    {{- range $name, $port := pick .ports "http" "grpc" }}
    - {name: {{ $name }}, port: {{ $port }}}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .role }}}
spec:
  maxUnavailable: {{ .maxUnavailable }}
  selector: {matchLabels: {app: modelpool, role: {{ .role }}}}
{{- end }}

{{/* All objects of a role with durable disks. Takes a dict with root, role, args, ports and optionally preStopSeconds. */}}
{{- define "modelpool.createStatefulRole" }}
{{- $values := get .root.Values .role }}
{{- $labels := dict "app" "modelpool" "role" .role }}
{{- $pod := merge (dict "kind" "StatefulSet" "name" .role "values" $values "labels" $labels "maxUnavailable" 1) . }}
{{- with include "modelpool.selectPodTemplate" $pod }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $.role }}, labels: {{ toJson $labels }}}
spec:
  serviceName: {{ $.role }}
  podManagementPolicy: Parallel
  replicas: {{ $values.replicas }}
  # A restarted gateway gets its vote back within this time, and only then may the next one stop.
  minReadySeconds: 10
  selector: {matchLabels: {{ toJson $labels }}}
  template: {{- nindent 4 . }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ quote $values.storage.size }}}}
        {{- with $values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
{{- end }}
{{- include "modelpool.createRoleObjects" $pod }}
{{- end }}
