apiVersion: apps/v1
kind: StatefulSet
metadata: {name: controller}
spec:
  serviceName: controller
  podManagementPolicy: Parallel
  replicas: 3
  selector: {matchLabels: {app: modelpool, role: controller}}
  template:
    metadata: {labels: {app: modelpool, role: controller}}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: modelpool, role: controller}}
      containers:
        - name: controller
          image: modelpool
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          args:
            - controller
            - --id=$(POD_NAME)
            - --advertise-host=$(POD_NAME).controller
            - --tls-dir=/etc/modelpool/tls
            - --peers=controller-0=controller-0.controller:8102,controller-1=controller-1.controller:8102,controller-2=controller-2.controller:8102
            - --store=https://store-0.store:8300,https://store-1.store:8300,https://store-2.store:8300
            - --admin-token-file=/run/modelpool/admin.token
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: http, containerPort: 8100}
            - {name: link, containerPort: 8101}
            - {name: raft, containerPort: 8102}
          readinessProbe: {httpGet: {path: /v2/health/ready, port: http, scheme: HTTPS}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /v2/health/live, port: http, scheme: HTTPS}, initialDelaySeconds: 30}
          resources: {requests: {cpu: "2", memory: 3Gi}}
          volumeMounts:
            - {name: tls, mountPath: /etc/modelpool/tls}
            - {name: data, mountPath: /var/lib/modelpool}
            - {name: token, mountPath: /run/modelpool}
      volumes:
        - {name: tls, secret: {secretName: controller-tls}}
        - {name: token, secret: {secretName: admin-token, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
---
# Gives each pod a DNS name, also before it is ready.
apiVersion: v1
kind: Service
metadata: {name: controller}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: modelpool, role: controller}
  ports:
    - {name: http, port: 8100}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: controller}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: modelpool, role: controller}}
