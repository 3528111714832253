apiVersion: apps/v1
kind: StatefulSet
metadata: {name: worker}
spec:
  serviceName: worker
  podManagementPolicy: Parallel
  # No replicas here: every "kubectl apply" would undo "kubectl scale" and the autoscaler.
  selector: {matchLabels: {app: modelpool, role: worker}}
  template:
    metadata: {labels: {app: modelpool, role: worker}}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 120
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: modelpool, role: worker}}
      containers:
        - name: worker
          image: modelpool
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL], add: [SYS_NICE, IPC_LOCK]}}
          # Ranks the event loop and critical models above other threads, and locks the pages of verified files.
          # Where policy forbids a capability, remove it from both lines.
          command: [setpriv-nice, "--inh-caps=+sys_nice,+ipc_lock", "--ambient-caps=+sys_nice,+ipc_lock", modelpool]
          args:
            - worker
            - --id=$(POD_NAME)
            - --advertise-host=$(POD_NAME).worker
            - --tls-dir=/etc/modelpool/tls
            - --controllers=controller-0.controller:8101,controller-1.controller:8101,controller-2.controller:8101
            - --store=https://store-0.store:8300,https://store-1.store:8300,https://store-2.store:8300
            - --memory=3GiB
            # Running requests get 15 s more, which leaves 15 s of the grace period.
            - --drain-timeout=90s
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: http, containerPort: 8200}
            - {name: link, containerPort: 8201}
            - {name: artifact, containerPort: 8202}
          readinessProbe: {httpGet: {path: /v2/health/ready, port: http, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 2}
          livenessProbe: {httpGet: {path: /v2/health/live, port: http, scheme: HTTPS}, initialDelaySeconds: 30, timeoutSeconds: 5}
          # With the static CPU manager, four CPUs of two hardware threads per core are two slots.
          resources: {requests: {cpu: "4", memory: 4Gi}, limits: {cpu: "4", memory: 4Gi}}
          volumeMounts:
            - {name: tls, mountPath: /etc/modelpool/tls}
            - {name: data, mountPath: /var/lib/modelpool}
      volumes:
        - {name: tls, secret: {secretName: worker-tls}}
        - {name: data, emptyDir: {}}
---
# Gives each pod a DNS name, also before it is ready.
apiVersion: v1
kind: Service
metadata: {name: worker}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: modelpool, role: worker}
  ports:
    - {name: http, port: 8200}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: worker}
spec:
  maxUnavailable: 10%
  selector: {matchLabels: {app: modelpool, role: worker}}
