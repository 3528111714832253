{{- $ports := dict "http" 8200 "link" 8201 "artifact" 8202 }}
{{- include "modelpool.createRoleObjects" (dict "role" "worker" "ports" $ports "maxUnavailable" "10%") }}
{{- $names := list }}
{{- range $group, $overrides := .Values.workerGroups }}
{{- $values := mergeOverwrite (deepCopy $.Values.worker) (deepCopy (default dict $overrides)) }}
{{- if and $values.python (not $values.allowProcessRuntime) }}
{{- fail (printf "worker group '%s' has python, which needs allowProcessRuntime" $group) }}
{{- end }}
{{- $storage := printf "%dGi" (add $values.cacheGiB $values.memoryGiB) }}
{{- $_ := set $values "resources" (merge $values.resources (dict "requests" (dict "ephemeral-storage" $storage))) }}
{{- /* After --drain-timeout, running requests get 15 s more, which leaves 15 s of the grace period. */}}
{{- $args := list "--advertise-host=$(POD_IP)" "--drain-timeout=90s" (print "--slots=" $values.slots) }}
{{- $args = concat $args (list (printf "--memory=%dGiB" (int $values.memoryGiB)) (printf "--cache-size=%dGiB" (int $values.cacheGiB))) }}
{{- range $key, $value := merge (dict) $values.labels (dict "group" $group) }}
{{- $args = append $args (printf "--label=%s=%s" $key $value) }}
{{- end }}
{{- if $values.allowProcessRuntime }}
{{- $args = append $args "--allow-process-runtime" }}
{{- end }}
{{- $zones := default (list "") $.Values.zones }}
{{- range $zone := $zones }}
{{- $name := list "worker" $group $zone | compact | join "-" }}
{{- $names = append $names $name }}
{{- $labels := dict "app" "modelpool" "role" "worker" "group" $group "zone" $zone }}
{{- $pod := dict "root" $ "kind" "Deployment" "name" $name "role" "worker" "values" $values "labels" $labels "args" $args "ports" $ports "zone" $zone }}
{{- with include "modelpool.selectPodTemplate" $pod }}
---
# Unlike a StatefulSet, a Deployment replaces the pods of an unreachable node.
apiVersion: apps/v1
kind: Deployment
# A rollback evaluates no lookup, so only the annotation keeps it from deleting this Deployment with its workers.
metadata: {name: {{ $name }}, labels: {{ toJson $labels }}, annotations: {helm.sh/resource-policy: keep}}
spec:
  # An old worker serves until its replicas have moved, which the Deployment does not wait for.
  minReadySeconds: 30
  strategy: {rollingUpdate: {{ toJson $values.rollingUpdate }}}
  selector: {matchLabels: {{ toJson $labels }}}
  template: {{- nindent 4 . }}
{{- with $values.autoscaling }}
{{- if .enabled }}
{{- if not (regexMatch "^https?://[^/:]+\\.[^/:]+" .prometheusUrl) }}
{{- fail (printf "autoscaling.prometheusUrl of worker group '%s' is '%s'; expected a URL whose host has a namespace, such as http://prometheus.monitoring.svc:9090" $group .prometheusUrl) }}
{{- end }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata: {name: {{ $name }}}
spec:
  scaleTargetRef: {name: {{ $name }}}
  minReplicaCount: {{ .minReplicas }}
  maxReplicaCount: {{ .maxReplicas }}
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
        serverAddress: {{ quote .prometheusUrl }}
        query: {{ quote .query }}
        # The slots of one worker in every zone, of which a tenth is kept for failures.
        threshold: {{ mulf $values.slots (len $zones) 0.9 | quote }}
        # Only the leader exports the metric. Without one, the worker count stays as it is.
        ignoreNullValues: "false"
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- /* A group or zone that has left the values keeps its workers until it is scaled to 0, because its successor starts with one.
One upgrade then removes its annotation, and the next one deletes it. */}}
{{- range (lookup "apps/v1" "Deployment" .Release.Namespace "").items }}
{{- $labels := default dict .spec.selector.matchLabels }}
{{- $annotated := hasKey (default dict .metadata.annotations) "helm.sh/resource-policy" }}
{{- if and (eq (get $labels "app") "modelpool") (eq (get $labels "role") "worker") (or .spec.replicas $annotated) (not (has .metadata.name $names)) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .metadata.name }}
  labels: {{ toJson $labels }}
  {{- if .spec.replicas }}
  annotations: {helm.sh/resource-policy: keep}
  {{- end }}
spec: {{ toJson (omit .spec "replicas") }}
{{- end }}
{{- end }}
