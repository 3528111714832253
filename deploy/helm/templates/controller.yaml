{{- $peers := include "modelpool.formatAddresses" (list . "controller" "%[1]s=%[1]s.controller:8102") }}
{{- $args := list "--advertise-host=$(POD_NAME).controller" (print "--peers=" $peers) }}
{{- $ports := dict "http" 8100 "link" 8101 "raft" 8102 }}
{{- include "modelpool.createStatefulRole" (dict "root" . "role" "controller" "args" $args "ports" $ports) }}
