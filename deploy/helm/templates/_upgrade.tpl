{{/*
Returns the pod template of a workload, or nothing if the workload must not exist yet. Workloads roll independently, so
this enforces the order of an upgrade. Takes the dict of modelpool.createPodTemplate, with the workload's kind and name.
*/}}
{{- define "modelpool.selectPodTemplate" -}}
{{- $ranks := dict "store" 0 "controller" 1 "worker" 2 "gateway" 3 }}
{{- $namespace := .root.Release.Namespace }}
{{- if gt (get $ranks .role) (get $ranks .root.Values.upgradeThrough) }}
  {{- with lookup "apps/v1" .kind $namespace .name }}{{ toYaml .spec.template }}{{ end }}
{{- else }}
  {{- $baseImage := include "modelpool.formatImage" (list .root dict) }}
  {{- $live := lookup "apps/v1" .kind $namespace .name }}
  {{- if not (and $live (eq (include "modelpool.readBaseImage" $live) $baseImage)) }}
    {{- $workloads := list }}
    {{- range list "StatefulSet" "Deployment" }}
      {{- $workloads = concat $workloads (default list (lookup "apps/v1" . $namespace "").items) }}
    {{- end }}
    {{- range $role := slice (list "store" "controller" "worker") 0 (get $ranks .role) }}
      {{- range $workloads }}
        {{- $labels := default dict .spec.selector.matchLabels }}
        {{- if and (eq (get $labels "app") "modelpool") (eq (get $labels "role") $role) }}
          {{- $rolled := and (eq (int .metadata.generation) (int .status.observedGeneration)) (eq (int .status.replicas) (int .status.updatedReplicas)) }}
          {{- if not (and $rolled (eq (include "modelpool.readBaseImage" .) $baseImage)) }}
            {{- fail (printf "%s %s must run %s before the %ss get it; first upgrade with '--set upgradeThrough=%s --wait'" .kind .metadata.name $baseImage $.role $role) }}
          {{- end }}
        {{- end }}
      {{- end }}
    {{- end }}
  {{- end }}
  {{- include "modelpool.createPodTemplate" . }}
{{- end }}
{{- end }}

{{/* Takes a live workload. */}}
{{- define "modelpool.readBaseImage" -}}
{{ (first .spec.template.spec.containers).image | trimSuffix "-python" }}
{{- end }}
