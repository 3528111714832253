{{- /* Clients in other namespaces learn this name, so the certificate has *.gateway.NAMESPACE.svc. */}}
{{- $args := list (printf "--advertise-host=$(POD_NAME).gateway.%s.svc" .Release.Namespace) }}
{{- $ports := dict "http" 8000 "grpc" 8001 "link" 8002 }}
{{- /* The pod leaves the Service while it still accepts connections. Then come --drain-delay and --drain-timeout. */}}
{{- include "modelpool.createStatefulRole" (dict "root" . "role" "gateway" "args" $args "ports" $ports "preStopSeconds" 5) }}
---
# For clients without the proxy or the Java client. It lists only ready gateways.
apiVersion: v1
kind: Service
metadata: {name: inference}
spec:
  type: {{ .Values.gateway.serviceType }}
  selector: {app: modelpool, role: gateway}
  ports:
    - {name: http, port: 8000}
    - {name: grpc, port: 8001}
