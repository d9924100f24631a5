# Prometheus alert rules for gateways. docs/gateway-operations.md says what to do about each.
groups:
  - name: marrow-gateway
    interval: 15s
    rules:
      - alert: MarrowGatewayDown
        expr: up{job="marrow-gateway"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The gateway does not serve its metrics.

      - alert: MarrowGatewayNotReady
        expr: avg_over_time(marrow_gateway_ready[2m]) < 0.5
        labels: {severity: critical}
        annotations:
          summary: The gateway cannot pay. /readyz has the cause.

      - alert: MarrowGatewayUnknownOutcomes
        expr: increase(marrow_gateway_outcomes_total{status="unknown"}[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Requests keep ending without an outcome.

      - alert: MarrowGatewayFailingReads
        expr: increase(marrow_gateway_problems_total{code="not_ready"}[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: Reads keep failing, so the hub may not get its inbox.

      - alert: MarrowGatewayOverloaded
        expr: increase(marrow_gateway_problems_total{code="overloaded"}[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: The gateway keeps refusing requests at its limits.

      - alert: MarrowGatewayUndecryptedDetails
        expr: increase(marrow_gateway_undecrypted_details_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The inbox delivers payments whose details none of the gateway's keys decrypts.

      - alert: MarrowGatewayCertificateExpiring
        expr: marrow_gateway_certificate_remaining_seconds < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The gateway's certificate expires in {{ $value | humanizeDuration }}.
