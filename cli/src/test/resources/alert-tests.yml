# Input for "promtool test rules". Every series is healthy for 20 minutes, and then has a fault.
# MonitoringTest requires that no alert fires before the faults, and that every alert fires after them.
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      # BilbrookNoLeader
      - {series: 'bilbrook_log_leader', values: '1x20 0x40'}
      # BilbrookTradingHalted
      - {series: 'bilbrook_sequencer_halted', values: '0x20 1x40'}
      # BilbrookPublisherMissing
      - {series: 'bilbrook_sequencer_missing_publishers', values: '0x20 1x40'}
      # BilbrookPublisherLagging
      - {series: 'bilbrook_relay_lagging_publishers', values: '0x20 1x40'}
      # BilbrookNodeDown
      - {series: 'up{job="bilbrook"}', values: '1x20 0x40'}
      # BilbrookNodeNotReady
      - {series: 'bilbrook_node_ready', values: '1x20 0x40'}
      # BilbrookReplicaLagging
      - {series: 'bilbrook_log_follower_lag_bytes{follower="replica-2"}', values: '1e6x20 2e8x40'}
      # BilbrookFrequentElections
      - {series: 'bilbrook_log_term', values: '1x15 2x4 2+1x40'}
      # BilbrookDiskFilling
      - {series: 'bilbrook_log_free_bytes', values: '1e12-1e6x20 1e12-1e10x40'}
      # BilbrookOrdersRefused
      - {series: 'bilbrook_ingress_orders_total', values: '0+100000x61'}
      - {series: 'bilbrook_ingress_refusals_total{reason="window_closed"}', values: '0+1x20 20+1000x40'}
      # BilbrookGatewayDegraded
      - {series: 'bilbrook_ingress_degraded_gateways', values: '0x20 1x40'}
      # BilbrookGatewayOutlier
      - {series: 'bilbrook_ingress_outlier_gateways', values: '0x20 1x40'}
      # BilbrookLateDeliveries
      - {series: 'bilbrook_relay_deliveries_total{instance="relay-1"}', values: '0+1000x61'}
      - {series: 'bilbrook_relay_late_deliveries_total{instance="relay-1"}', values: '0+1x20 20+100x40'}
      # BilbrookParticipantsLost
      - {series: 'bilbrook_relay_lost_participants_total{instance="relay-1"}', values: '0x20 10+10x40'}
      # BilbrookRelaySlow
      - {series: 'bilbrook_relay_slow_parent', values: '0x20 1x40'}
      # BilbrookPathOutlier
      - {series: 'bilbrook_relay_path_outliers', values: '0x20 1x40'}
      # BilbrookParticipantsLate
      - {series: 'bilbrook_relay_late_participants', values: '0x20 1x40'}
      # BilbrookReplicaClocksMoved
      - {series: 'bilbrook_market_time_utc_offset_seconds', values: '-28800x20 -28800+0.01x40'}
      # BilbrookClocksRefused
      - {series: 'bilbrook_ingress_refusals_total{reason="clock_out_of_range"}', values: '0+1000x20 20000+200000x40'}
      # BilbrookNodeAvoided
      - {series: 'bilbrook_market_time_doubtful', values: '0x20 1x40'}
      # BilbrookHostClockWrong
      - {series: 'bilbrook_host_clock_error_seconds', values: '0.0001x20 -0.01x40'}
      - {series: 'bilbrook_host_clock_error_seconds{instance="replica-2"}', values: '0x61'}
      - {series: 'bilbrook_host_clock_error_seconds{instance="replica-3"}', values: '0.0001x61'}
      # BilbrookCertificateExpiring
      - {series: 'bilbrook_certificate_expiry_timestamp_seconds', values: '2594000x61'}
