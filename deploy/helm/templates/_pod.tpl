{{/* The addresses of a role's pods, from a format with the pod's name as %[1]s. Takes (list ROOT ROLE FORMAT). */}}
{{- define "modelpool.formatAddresses" -}}
{{- $role := index . 1 }}{{ $format := index . 2 }}{{ $addresses := list }}
{{- range until (int (get (first .).Values $role).replicas) }}
{{- $addresses = append $addresses (printf $format (printf "%s-%d" $role .)) }}
{{- end }}
{{- join "," $addresses }}
{{- end }}

{{/* Takes (list ROOT VALUES_OF_THE_ROLE). */}}
{{- define "modelpool.formatImage" -}}
{{- $root := first . }}
{{- required "image.repository is required; build an image from deploy/Dockerfile" $root.Values.image.repository }}:
{{- default $root.Chart.AppVersion $root.Values.image.tag }}{{ if (last .).python }}-python{{ end }}
{{- end }}

{{/*
The pod template of any role. Takes a dict with root, role, values, labels (its selector), args, ports (by name), and
optionally zone and preStopSeconds.
*/}}
{{- define "modelpool.createPodTemplate" -}}
{{- $all := .root.Values }}
{{- $isWorker := eq .role "worker" }}
{{- $readsStore := has .role (list "controller" "worker") }}
{{- $readsToken := has .role (list "controller" "store") }}
{{- $readsS3 := and $readsStore $all.s3.url }}
{{- $scheme := ternary "HTTPS" "HTTP" $all.tls.enabled -}}
metadata:
  labels: {{ toJson .labels }}
  {{- with .values.podAnnotations }}
  annotations: {{ toJson . }}
  {{- end }}
spec:
  enableServiceLinks: false
  automountServiceAccountToken: false
  terminationGracePeriodSeconds: {{ ternary 120 60 $isWorker }}
  securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
  {{- with $all.image.pullSecrets }}
  imagePullSecrets:
    {{- range . }}
    - name: {{ quote . }}
    {{- end }}
  {{- end }}
  {{- with .values.priorityClassName }}
  priorityClassName: {{ quote . }}
  {{- end }}
  {{- with .values.nodeSelector }}
  nodeSelector: {{ toJson . }}
  {{- end }}
  {{- with .values.tolerations }}
  tolerations: {{ toJson . }}
  {{- end }}
  {{- with $all.zones }}
  affinity:
    nodeAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        nodeSelectorTerms:
          - matchExpressions:
              - {key: topology.kubernetes.io/zone, operator: In, values: {{ toJson (ternary (list $.zone) . $isWorker) }}}
  {{- end }}
  topologySpreadConstraints:
    {{- if not .zone }}
    # A volume ties its pod to the zone in which it first ran, so an uneven spread would be permanent.
    - maxSkew: 1
      topologyKey: topology.kubernetes.io/zone
      whenUnsatisfiable: {{ if $all.zones }}DoNotSchedule{{ else }}ScheduleAnyway{{ end }}
      labelSelector: {matchLabels: {{ toJson .labels }}}
    {{- end }}
    - maxSkew: 1
      topologyKey: kubernetes.io/hostname
      whenUnsatisfiable: ScheduleAnyway
      labelSelector: {matchLabels: {{ toJson .labels }}}
  containers:
    - name: {{ .role }}
      image: {{ include "modelpool.formatImage" (list .root .values) | quote }}
      securityContext:
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]{{ with .values.capabilities }}, add: {{ toJson . }}{{ end }}}
      {{- with .values.capabilities }}
      {{- $names := printf "+%s" (join ",+" . | lower) }}
      # setpriv comes first, because a program without file capabilities would lose them.
      command: [setpriv-nice, "--inh-caps={{ $names }}", "--ambient-caps={{ $names }}", tini, --, modelpool]
      {{- end }}
      args:
        - {{ .role }}
        - --id=$(POD_NAME)
        - {{ ternary "--tls-dir=/etc/modelpool/tls" "--plaintext" $all.tls.enabled }}
        {{- if .zone }}
        - --zone={{ .zone }}
        {{- else if $isWorker }}
        - --zone=$(NODE_NAME)
        {{- else if $all.zones }}
        - --zone=$(NODE_ZONE)
        {{- end }}
        {{- if $readsToken }}
        - --admin-token-file=/run/modelpool/admin.token
        {{- else }}
        - --controllers={{ include "modelpool.formatAddresses" (list .root "controller" "%[1]s.controller:8101") }}
        {{- end }}
        {{- if $readsS3 }}
        - {{ printf "--store=%s" $all.s3.url | quote }}
        - --s3-region={{ $all.s3.region }}
        - --s3-credentials-file=/etc/modelpool/s3/credentials
        {{- with $all.s3.endpoint }}
        - {{ printf "--s3-endpoint=%s" . | quote }}
        {{- end }}
        {{- else if $readsStore }}
        - --store={{ include "modelpool.formatAddresses" (list .root "store" (print (lower $scheme) "://%[1]s.store:8300")) }}
        {{- end }}
        {{- range concat .args (default list .values.extraArgs) }}
        - {{ quote . }}
        {{- end }}
      env:
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        # Empty unless the API server has the feature PodTopologyLabelsAdmission.
        - {name: NODE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
        {{- range .values.extraEnv }}
        - {{ toJson . }}
        {{- end }}
      ports:
        {{- range $name, $port := .ports }}
        - {name: {{ $name }}, containerPort: {{ $port }}}
        {{- end }}
      {{- with .preStopSeconds }}
      lifecycle: {preStop: {sleep: {seconds: {{ . }}}}}
      {{- end }}
      readinessProbe: {httpGet: {path: /v2/health/ready, port: http, scheme: {{ $scheme }}}, periodSeconds: 2, timeoutSeconds: 2}
      livenessProbe: {httpGet: {path: /v2/health/live, port: http, scheme: {{ $scheme }}}, initialDelaySeconds: 30, timeoutSeconds: 5}
      resources: {{ toJson .values.resources }}
      volumeMounts:
        - {name: data, mountPath: /var/lib/modelpool}
        {{- if $all.tls.enabled }}
        - {name: tls, mountPath: /etc/modelpool/tls}
        {{- end }}
        {{- if $readsToken }}
        - {name: token, mountPath: /run/modelpool}
        {{- end }}
        {{- if $readsS3 }}
        - {name: s3, mountPath: /etc/modelpool/s3}
        {{- end }}
  volumes:
    {{- if $isWorker }}
    - {name: data, emptyDir: {}}
    {{- end }}
    {{- if $all.tls.enabled }}
    - {name: tls, secret: {secretName: {{ .role }}-tls}}
    {{- end }}
    {{- if $readsToken }}
    - {name: token, secret: {secretName: {{ quote $all.adminTokenSecret }}, defaultMode: 0440}}
    {{- end }}
    {{- if $readsS3 }}
    - {name: s3, secret: {secretName: {{ quote $all.s3.credentialsSecret }}, defaultMode: 0440}}
    {{- end }}
{{- end }}
