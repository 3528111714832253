apiVersion: apps/v1
kind: StatefulSet
metadata: {name: gateway}
spec:
  serviceName: gateway
  podManagementPolicy: Parallel
  # Change the number here. The next "kubectl apply" would undo "kubectl scale".
  replicas: 4
  selector: {matchLabels: {app: modelpool, role: gateway}}
  template:
    metadata: {labels: {app: modelpool, role: gateway}}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: modelpool, role: gateway}}
      containers:
        - name: gateway
          image: modelpool
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          args:
            - gateway
            - --id=$(POD_NAME)
            # Clients in other namespaces learn this name, so the certificate has *.gateway.NAMESPACE.svc.
            - --advertise-host=$(POD_NAME).gateway.$(POD_NAMESPACE).svc
            - --tls-dir=/etc/modelpool/tls
            - --controllers=controller-0.controller:8101,controller-1.controller:8101,controller-2.controller:8101
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
          ports:
            - {name: http, containerPort: 8000}
            - {name: grpc, containerPort: 8001}
            - {name: link, containerPort: 8002}
          # The pod leaves the Service while it still accepts connections. Then come --drain-delay and --drain-timeout.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          readinessProbe: {httpGet: {path: /v2/health/ready, port: http, scheme: HTTPS}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /v2/health/live, port: http, scheme: HTTPS}, initialDelaySeconds: 30}
          resources: {requests: {cpu: "2", memory: 1280Mi}, limits: {cpu: "2", memory: 1280Mi}}
          volumeMounts:
            - {name: tls, mountPath: /etc/modelpool/tls}
            - {name: data, mountPath: /var/lib/modelpool}
      volumes:
        - {name: tls, secret: {secretName: gateway-tls}}
  # Holds the policy, by which a gateway notices that the controllers have lost changes.
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
---
# Gives each pod a DNS name, also before it is ready.
apiVersion: v1
kind: Service
metadata: {name: gateway}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: modelpool, role: gateway}
  ports:
    - {name: http, port: 8000}
    - {name: grpc, port: 8001}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: gateway}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: modelpool, role: gateway}}
---
# For clients without the proxy or the Java client. It lists only ready gateways.
apiVersion: v1
kind: Service
metadata: {name: inference}
spec:
  selector: {app: modelpool, role: gateway}
  ports:
    - {name: http, port: 8000}
    - {name: grpc, port: 8001}
