# Input for "promtool test rules": states that resemble a fault, in which an alert must not fire.
evaluation_interval: 1m
tests:
  - name: market time approaches corrected clocks at 20 ppm
    interval: 1m
    input_series:
      - {series: 'bilbrook_market_time_utc_offset_seconds', values: '0x10 1-0.0012x50'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="BilbrookReplicaClocksMoved"})
        eval_time: 12m
        exp_samples: [{labels: '{}', value: 1}]
      - {expr: 'count_over_time(ALERTS{alertname="BilbrookReplicaClocksMoved"}[30m])', eval_time: 55m}

  - name: exactly three elections
    interval: 45s
    input_series:
      - {series: 'bilbrook_log_term', values: '1x20 2 3 4x40'}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="BilbrookFrequentElections"}[40m])', eval_time: 40m}

  - name: a restore raises the term by 1,000 or more
    interval: 15s
    input_series:
      - {series: 'bilbrook_log_term', values: '1x20 stale _ _ 927321 927322x100'}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="BilbrookFrequentElections"}[30m])', eval_time: 30m}

  - name: two of three replica hosts are 2 s ahead
    interval: 1m
    input_series:
      - {series: 'bilbrook_host_clock_error_seconds{instance="replica-1"}', values: '0x20'}
      - {series: 'bilbrook_host_clock_error_seconds{instance="replica-2"}', values: '0x20'}
      - {series: 'bilbrook_host_clock_error_seconds{instance="replica-3"}', values: '-2x20'}
      - {series: 'bilbrook_host_clock_error_seconds{instance="ingress-1"}', values: '-2x20'}
      - {series: 'bilbrook_host_clock_error_seconds{instance="relay-1"}', values: '-2x20'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="BilbrookHostClockWrong", alertstate="firing"}) by (instance)
        eval_time: 10m
        exp_samples:
          - {labels: '{instance="replica-1"}', value: 1}
          - {labels: '{instance="replica-2"}', value: 1}

  - name: a partitioned follower misses the end of a halt
    interval: 1m
    input_series:
      - {series: 'bilbrook_log_leader{instance="replica-1"}', values: '1x20'}
      - {series: 'bilbrook_log_leader{instance="replica-2"}', values: '0x20'}
      - {series: 'bilbrook_sequencer_halted{instance="replica-1"}', values: '1x9 0x10'}
      - {series: 'bilbrook_sequencer_halted{instance="replica-2"}', values: '1x20'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="BilbrookTradingHalted"})
        eval_time: 9m
        exp_samples: [{labels: '{}', value: 1}]
      - {expr: 'ALERTS{alertname="BilbrookTradingHalted"}', eval_time: 11m}
