{{- if and .Values.tls.enabled .Values.tls.issuerRef }}
{{- $service := printf "%s.svc" .Release.Namespace }}
{{- $hostsByRole := dict "worker" (list "worker") "gateway" (list (print "*.gateway." $service) "inference" (print "inference." $service)) }}
{{- range $role := ternary (list "controller" "store") (list "controller") (empty .Values.s3.url) }}
{{- $_ := set $hostsByRole $role (include "modelpool.formatAddresses" (list $ $role (print "%[1]s." $role)) | splitList ",") }}
{{- end }}
{{- range $role, $hosts := $hostsByRole }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata: {name: {{ $role }}}
spec:
  secretName: {{ $role }}-tls
  issuerRef: {{ toJson $.Values.tls.issuerRef }}
  subject: {organizationalUnits: [{{ $role }}]}
  dnsNames: {{ concat $hosts (default list (get $.Values.tls.extraHosts $role)) | toJson }}
  usages: [digital signature, server auth, client auth]
  privateKey: {algorithm: ECDSA, size: 256, encoding: PKCS8}
{{- end }}
{{- end }}
