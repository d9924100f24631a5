# Run with: promtool test rules deploy/gateway-alerts_test.yml
rule_files: [gateway-alerts.yml]
evaluation_interval: 15s

tests:
  - name: lasting faults alert, and a restart does not
    interval: 15s
    input_series:
      - {series: 'up{job="marrow-gateway", instance="down"}', values: 0x24}
      - {series: 'up{job="marrow-gateway", instance="restarted"}', values: 1x22 0 0}
      - {series: 'marrow_gateway_ready{instance="faulty"}', values: 1x12 0x11}
      - {series: 'marrow_gateway_ready{instance="restarted"}', values: 1x22 0 0}
      - {series: 'marrow_gateway_outcomes_total{status="unknown", instance="faulty"}', values: 0+1x24}
      - {series: 'marrow_gateway_outcomes_total{status="unknown", instance="restarted"}', values: 0x20 9x3}
      - {series: 'marrow_gateway_problems_total{code="not_ready", instance="faulty"}', values: 0+1x24}
      - {series: 'marrow_gateway_problems_total{code="overloaded", instance="faulty"}', values: 0+1x24}
      - {series: 'marrow_gateway_undecrypted_details_total{instance="faulty"}', values: 0x20 1x3}
      - {series: 'marrow_gateway_certificate_remaining_seconds{instance="faulty"}', values: 86400x24}
      - {series: 'marrow_gateway_certificate_remaining_seconds{instance="restarted"}', values: 8640000x24}
    promql_expr_test:
      - expr: sum by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MarrowGatewayDown", instance="down"}', value: 1}
          - {labels: '{alertname="MarrowGatewayNotReady", instance="faulty"}', value: 1}
          - {labels: '{alertname="MarrowGatewayUnknownOutcomes", instance="faulty"}', value: 1}
          - {labels: '{alertname="MarrowGatewayFailingReads", instance="faulty"}', value: 1}
          - {labels: '{alertname="MarrowGatewayOverloaded", instance="faulty"}', value: 1}
          - {labels: '{alertname="MarrowGatewayUndecryptedDetails", instance="faulty"}', value: 1}
          - {labels: '{alertname="MarrowGatewayCertificateExpiring", instance="faulty"}', value: 1}
