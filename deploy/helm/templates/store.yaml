{{- if not .Values.s3.url }}
{{- $peers := include "modelpool.formatAddresses" (list . "store" "%[1]s=%[1]s.store:8300") }}
{{- $args := list "--advertise-host=$(POD_NAME).store" (print "--store-peers=" $peers) }}
{{- include "modelpool.createStatefulRole" (dict "root" . "role" "store" "args" $args "ports" (dict "http" 8300)) }}
{{- end }}
