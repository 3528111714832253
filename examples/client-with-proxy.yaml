# For Kubernetes: an application that reaches the pool through a proxy in its own pod.
# In the application's namespace: kubectl create configmap modelpool-authority --from-file ca/ca.crt
apiVersion: apps/v1
kind: Deployment
metadata: {name: receipt-service}
spec:
  replicas: 2
  selector: {matchLabels: {app: receipt-service}}
  template:
    metadata: {labels: {app: receipt-service}}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, runAsUser: 10001, seccompProfile: {type: RuntimeDefault}}
      # A sidecar: it starts before the application, is restarted if it fails, and stops after the application.
      initContainers:
        - name: proxy
          image: registry.example.com/modelpool:0.5.0
          restartPolicy: Always
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          args:
            - proxy
            - --host=127.0.0.1
            - --ca-file=/etc/modelpool/authority/ca.crt
            # These name the other gateways.
            - --gateway-addresses=gateway-0.gateway.modelpool.svc:8001,gateway-1.gateway.modelpool.svc:8001
          # The kubelet cannot reach the pod's loopback, so the probes run in the container.
          startupProbe:
            exec:
              command: &live
                - bash
                - -c
                - exec 3<>/dev/tcp/127.0.0.1/8000 && printf 'GET /v2/health/live HTTP/1.0\r\n\r\n' >&3 && grep -q ' 200 ' <&3
            periodSeconds: 1
            failureThreshold: 60
          livenessProbe: {exec: {command: *live}, periodSeconds: 2, timeoutSeconds: 2}
          # No CPU limit: a throttled proxy delays every request of the pod.
          resources: {requests: {cpu: 500m, memory: 256Mi}, limits: {memory: 768Mi}}
          volumeMounts:
            - {name: authority, mountPath: /etc/modelpool/authority}
      containers:
        - name: application
          image: registry.example.com/receipt-service:1.0
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          # The application sends its own key; the proxy holds none.
          env:
            - {name: INFERENCE_ADDRESS, value: "127.0.0.1:8001"}
            - {name: INFERENCE_KEY, valueFrom: {secretKeyRef: {name: receipt-service, key: client.key}}}
      volumes:
        - {name: authority, configMap: {name: modelpool-authority}}
