# Input for "promtool test rules".
evaluation_interval: 1m
tests:
  - name: each of four crashed leaders has no sample during the election that it causes
    interval: 15s
    input_series:
      - {series: 'bilbrook_log_term{instance="replica-1"}', values: '1x4 stale 2 2 3 3 3 stale 4 4 5 5x10'}
      - {series: 'bilbrook_log_term{instance="replica-2"}', values: '1x4 2 2 2 stale 3 3 4 4 4 stale 5x10'}
      - {series: 'bilbrook_log_term{instance="replica-3"}', values: '1x4 2 2 2 3 3 3 4 4 4 5 5x10'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="BilbrookFrequentElections"})
        eval_time: 5m
        exp_samples: [{labels: '{}', value: 1}]
