# Alert rules for modelpool. docs/runbook.md has a row for each.
groups:
  - name: modelpool
    rules:
      - alert: ModelpoolFallbacks
        expr: >-
          sum by (model) (rate(modelpool_gateway_requests_total{outcome="fallback"}[2m]))
          / sum by (model) (rate(modelpool_gateway_requests_total{outcome=~"result|fallback"}[2m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: 'Over 1% of the admitted requests for {{ $labels.model }} miss their deadline.'
      - alert: ModelpoolNoCapacity
        expr: >-
          sum by (model) (rate(modelpool_gateway_requests_total{reason=~"NO_CAPACITY|MODEL_LOADING"}[2m]))
          / sum by (model) (rate(modelpool_gateway_requests_total[2m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.model }} is refused within its quota.'
      - alert: ModelpoolQuotaExceeded
        expr: >-
          sum by (model) (rate(modelpool_gateway_requests_total{reason="QUOTA_EXCEEDED"}[5m]))
          / sum by (model) (rate(modelpool_gateway_requests_total[5m])) > 0.05
        for: 15m
        labels: {severity: info}
        annotations:
          summary: 'Demand for {{ $labels.model }} exceeds its quota.'
      - alert: ModelpoolInvalidRequests
        # The second term counts requests that are rejected before routing, so it has no model.
        expr: >-
          sum by (model) (rate(modelpool_gateway_requests_total{outcome="invalid"}[5m]))
          / sum by (model) (rate(modelpool_gateway_requests_total[5m])) > 0.01
          or sum(rate(modelpool_gateway_invalid_requests_total[5m]))
          / sum(rate(modelpool_gateway_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Over 1% of the requests for {{ or $labels.model "the pool" }} are invalid, and get no fallback.'
      - alert: ModelpoolReserveIncomplete
        expr: >-
          max by (model) (modelpool_controller_placement_reserve_missing_replicas) > 0
          or max by (model) (modelpool_controller_placement_reserve_missing_slots) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: 'The reserve of {{ $labels.model }} is not whole.'
      - alert: ModelpoolRolloutStopped
        expr: max by (model) (modelpool_controller_placement_rollout_stopped) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'The rollout of {{ $labels.model }} has stopped; the old digest still serves.'
      - alert: ModelpoolReplicaFailures
        expr: sum by (kind) (increase(modelpool_worker_replica_failures_total[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: 'Replicas keep failing: {{ $labels.kind }}.'
      - alert: ModelpoolNoLeader
        expr: absent(modelpool_controller_leader == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No controller leads. Serving continues, but nothing is loaded, replaced or changed.
      - alert: ModelpoolControllerNotReady
        expr: modelpool_controller_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Controller {{ $labels.instance }} has not caught up.'
      - alert: ModelpoolGatewayWithoutLease
        expr: modelpool_gateway_lease_valid == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: 'Gateway {{ $labels.instance }} has no approval lease, and refuses every request.'
      - alert: ModelpoolGatewaySlow
        expr: modelpool_gateway_slow == 1 or modelpool_gateway_loop_lag_seconds > 0.008
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'The event loop of gateway {{ $labels.instance }} lags.'
      - alert: ModelpoolNodeDown
        expr: up{job=~"modelpool-(controller|gateway|store)"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not answer.'
      - alert: ModelpoolStoreIncomplete
        expr: modelpool_store_missing_artifacts > 0 or modelpool_store_unreachable_peers > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: 'Store {{ $labels.instance }} lacks artifacts that another has, or cannot reach another.'
      - alert: ModelpoolCertificateExpiring
        expr: min by (job) (modelpool_tls_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: 'A certificate of {{ $labels.job }} expires in {{ $value | humanizeDuration }}.'
