apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store}
spec:
  serviceName: store
  podManagementPolicy: Parallel
  # --store-peers below, and --store of the controllers and workers, list each of them.
  replicas: 3
  selector: {matchLabels: {app: modelpool, role: store}}
  template:
    metadata: {labels: {app: modelpool, role: store}}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: modelpool, role: store}}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: modelpool, role: store}}
      containers:
        - name: store
          image: modelpool
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          args:
            - store
            - --id=$(POD_NAME)
            - --advertise-host=$(POD_NAME).store
            - --tls-dir=/etc/modelpool/tls
            - --store-peers=store-0=store-0.store:8300,store-1=store-1.store:8300,store-2=store-2.store:8300
            - --admin-token-file=/run/modelpool/admin.token
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: http, containerPort: 8300}
          readinessProbe: {httpGet: {path: /v2/health/ready, port: http, scheme: HTTPS}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /v2/health/live, port: http, scheme: HTTPS}, initialDelaySeconds: 30}
          resources: {requests: {cpu: "1", memory: 1Gi}}
          volumeMounts:
            - {name: tls, mountPath: /etc/modelpool/tls}
            - {name: data, mountPath: /var/lib/modelpool}
            - {name: token, mountPath: /run/modelpool}
      volumes:
        - {name: tls, secret: {secretName: store-tls}}
        - {name: token, secret: {secretName: admin-token, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 200Gi}}}
---
# Gives each pod a DNS name, also before it is ready.
apiVersion: v1
kind: Service
metadata: {name: store}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: modelpool, role: store}
  ports:
    - {name: http, port: 8300}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: modelpool, role: store}}
