# Prometheus alert rules for one cluster, scraped as the job "bilbrook".
# Each alert has a runbook under its name in docs/operations/monitoring.md.
groups:
  - name: bilbrook
    rules:
      - alert: BilbrookNoLeader
        expr: max(bilbrook_log_leader) < 1 or absent(bilbrook_log_leader)
        for: 10s
        labels: {severity: page}
        annotations:
          summary: No replica leads, so no order is acknowledged
          runbook: docs/operations/monitoring.md#bilbrooknoleader

      - alert: BilbrookTradingHalted
        # A partitioned follower's value is stale, so followers count only while no replica leads.
        expr: |
          (max(bilbrook_sequencer_halted and on (instance) bilbrook_log_leader == 1)
            or max(bilbrook_sequencer_halted)) > 0
        labels: {severity: page}
        annotations:
          summary: Trading is halted, so every order is refused
          runbook: docs/operations/monitoring.md#bilbrooktradinghalted

      - alert: BilbrookPublisherMissing
        expr: max(bilbrook_sequencer_missing_publishers) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} publishers are not logged on, so orders may go unmatched"
          runbook: docs/operations/monitoring.md#bilbrookpublishermissing

      - alert: BilbrookPublisherLagging
        expr: sum(bilbrook_relay_lagging_publishers) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: A publisher's feed is replaying, silent or over a second behind
          runbook: docs/operations/monitoring.md#bilbrookpublisherlagging

      - alert: BilbrookNodeDown
        expr: up{job="bilbrook"} == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/operations/monitoring.md#bilbrooknodedown

      - alert: BilbrookNodeNotReady
        expr: bilbrook_node_ready == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is running but not ready"
          runbook: docs/operations/monitoring.md#bilbrooknodenotready

      - alert: BilbrookReplicaLagging
        expr: max(bilbrook_log_follower_lag_bytes) by (follower) > 100e6
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.follower }} is {{ $value | humanize }}B behind the leader"
          runbook: docs/operations/monitoring.md#bilbrookreplicalagging

      - alert: BilbrookFrequentElections
        # A restore or forced recovery raises the term by 1,000 or more. The highest recent term
        # is unaffected by a replica that is down or wiped.
        expr: >
          sum_over_time((max(max_over_time(bilbrook_log_term[10m]))
            - max(max_over_time(bilbrook_log_term[10m] offset 15s)) >= 0 < 1000)[10m:15s]) > 3
        labels: {severity: warning}
        annotations:
          summary: More than three elections in ten minutes
          runbook: docs/operations/monitoring.md#bilbrookfrequentelections

      - alert: BilbrookDiskFilling
        expr: predict_linear(bilbrook_log_free_bytes[30m], 4 * 3600) < 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The log disk of {{ $labels.instance }} will be full within four hours"
          runbook: docs/operations/monitoring.md#bilbrookdiskfilling

      - alert: BilbrookOrdersRefused
        expr: |
          sum(rate(bilbrook_ingress_refusals_total{reason=~"window_closed|overloaded"}[1m]))
            > 0.001 * sum(rate(bilbrook_ingress_orders_total[1m]))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: More than 0.1% of orders are refused as late or for overload
          runbook: docs/operations/monitoring.md#bilbrookordersrefused

      - alert: BilbrookGatewayDegraded
        expr: sum(bilbrook_ingress_degraded_gateways) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} gateways have a flagged clock"
          runbook: docs/operations/monitoring.md#bilbrookgatewaydegraded

      - alert: BilbrookGatewayOutlier
        expr: sum(bilbrook_ingress_outlier_gateways) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} gateways have an unusual correction, round trip or stamp position"
          runbook: docs/operations/monitoring.md#bilbrookgatewayoutlier

      - alert: BilbrookLateDeliveries
        expr: |
          sum by (instance) (rate(bilbrook_relay_late_deliveries_total[1m]))
            > 0.01 * sum by (instance) (rate(bilbrook_relay_deliveries_total[1m]))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} marks more than 1% of its deliveries late"
          runbook: docs/operations/monitoring.md#bilbrooklatedeliveries

      - alert: BilbrookParticipantsLost
        expr: sum by (instance) (increase(bilbrook_relay_lost_participants_total[2m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lost {{ $value }} feeds in two minutes"
          runbook: docs/operations/monitoring.md#bilbrookparticipantslost

      - alert: BilbrookRelaySlow
        expr: max(bilbrook_release_excluded_relays) > 0 or max(bilbrook_relay_slow_parent) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An edge relay or a parent relay is slower than its peers"
          runbook: docs/operations/monitoring.md#bilbrookrelayslow

      - alert: BilbrookPathOutlier
        expr: sum(bilbrook_relay_path_outliers) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} feeds have a path delay far above their zone's median"
          runbook: docs/operations/monitoring.md#bilbrookpathoutlier

      - alert: BilbrookParticipantsLate
        expr: sum(bilbrook_relay_late_participants) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} feeds are replaying, silent or beyond the spread target"
          runbook: docs/operations/monitoring.md#bilbrookparticipantslate

      - alert: BilbrookReplicaClocksMoved
        # In 5 minutes, market time's own approach of 20 ppm changes the offset by at most 6 ms.
        expr: abs(delta(bilbrook_market_time_utc_offset_seconds[5m])) > 0.01
        labels: {severity: page}
        annotations:
          summary: The clocks of most replica hosts moved by more than 10 ms against market time
          runbook: docs/operations/monitoring.md#bilbrookreplicaclocksmoved

      - alert: BilbrookClocksRefused
        expr: |
          sum(rate(bilbrook_ingress_refusals_total{reason="clock_out_of_range"}[1m]))
            > sum(rate(bilbrook_ingress_orders_total[1m]))
        labels: {severity: page}
        annotations:
          summary: Most orders are refused for their gateways' clocks
          runbook: docs/operations/monitoring.md#bilbrookclocksrefused

      - alert: BilbrookNodeAvoided
        expr: bilbrook_market_time_doubtful == 1 or bilbrook_replica_slow == 1 or bilbrook_placement_blocked == 1 or bilbrook_ingress_evacuating == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slow, has doubtful market time, or cannot relieve a slow node"
          runbook: docs/operations/monitoring.md#bilbrooknodeavoided

      - alert: BilbrookHostClockWrong
        expr: abs(bilbrook_host_clock_error_seconds - scalar(quantile(0.5, bilbrook_host_clock_error_seconds))) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is more than 1 ms from the median of all nodes' clocks"
          runbook: docs/operations/monitoring.md#bilbrookhostclockwrong

      - alert: BilbrookCertificateExpiring
        expr: bilbrook_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
          runbook: docs/operations/monitoring.md#bilbrookcertificateexpiring
