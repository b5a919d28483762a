# Example alerts for one cluster. docs/monitoring.md lists them.
groups:
  - name: reweave
    rules:
      # The nodes judge the cluster as `reweave status` does, so these three cover whatever that finds.
      - alert: ReweaveDegraded
        expr: max(reweave_alerts - sum without (kind, risk) (reweave_problems{kind=~"station_.*"}) or reweave_alerts) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has {{ $value }} problems. reweave status lists them, and says what to do."
      - alert: ReweaveDataAtRisk
        # An upgrade that is not final raises ReweaveDegraded, and need wake nobody.
        # A node that is cut off sees no leader, so only those that reach the most nodes are believed.
        expr: >
          max by (kind) (reweave_problems{risk=~"at_risk|losing", kind!~"upgrade_not_final|station_.*"}
          unless on (instance) reweave_nodes_answering < scalar(max(reweave_nodes_answering))) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Readings are at risk, or being lost: {{ $labels.kind }}. reweave status says what to do."
      - alert: ReweaveStationFault
        expr: >
          max by (station, fault) (reweave_station_fault
          unless on (instance) reweave_nodes_answering < scalar(max(reweave_nodes_answering)))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.station }} has the fault {{ $labels.fault }}. reweave worklist says what to do."

      # The rest look at trends, and at what the nodes cannot see.
      - alert: ReweaveNoNodeAnswers
        # Every rule that goes by what the nodes say is silent then.
        expr: max(up{job="reweave"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node answers, so no reading is being delivered.
      - alert: ReweaveNoReadings
        expr: sum(rate(reweave_readings_total[30m])) == 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: No reading has been delivered for an hour.
      - alert: ReweaveDeadlineMissed
        # Prometheus 3 writes the bound as 10.0.
        expr: >
          sum(increase(reweave_resolve_seconds_count[10m]))
          - sum(increase(reweave_resolve_seconds_bucket{le=~"10|10.0"}[10m])) > 0.5
        labels: {severity: critical}
        annotations:
          summary: Acknowledged reports waited more than 10 s for a verdict.
      - alert: ReweaveStoodStill
        expr: >
          sum(increase(reweave_standstill_wait_seconds_count[10m]))
          - sum(increase(reweave_standstill_wait_seconds_bucket{le=~"10|10.0"}[10m])) > 0.5
          or sum(reweave_standstill_wait_seconds_count - ignoring (le) reweave_standstill_wait_seconds_bucket{le=~"10|10.0"}
          unless reweave_standstill_wait_seconds_count offset 10m) > 0
        labels: {severity: critical}
        annotations:
          summary: All nodes were down, and by the time of day acknowledged reports waited over 10 s. A clock that was set, or a backlog, gives the same.
      - alert: ReweaveRiskOverBudget
        # The budget for 30,000 packets a second. Scale it with the fleet.
        expr: sum(rate(reweave_expected_wrong_deliveries_total{check="tag"}[1h])) * 86400 * 365.25 > 0.001
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: "Failed tag trials amount to {{ $value | humanize }} expected wrong deliveries a year."
      - alert: ReweaveDiskLow
        expr: reweave_disk_free_bytes / reweave_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left. reweave status names any consumer that holds it up."

      - alert: ReweaveNodeDown
        expr: up{job="reweave"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. A second failure would stop shards."
      - alert: ReweaveRefusing
        expr: >
          sum by (reason) (rate(reweave_reports_refused_total[5m]))
          > 0.01 * scalar(sum(rate(reweave_reports_acked_total[5m])))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} reports a second are refused: {{ $labels.reason }}."
      - alert: ReweaveSlowAcknowledgements
        expr: >
          sum by (instance) (rate(reweave_ack_seconds_bucket{le="0.05"}[5m]))
          / sum by (instance) (rate(reweave_ack_seconds_count[5m])) < 0.99
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes over 50 ms for more than 1% of acknowledgements. Look at reweave_fsync_seconds and its CPU."
      - alert: ReweaveSearchesDropped
        expr: sum(rate(reweave_searches_dropped_total[5m])) > 0.01 * sum(rate(reweave_searches_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Repair is short of CPU, so fewer readings are recovered.
      - alert: ReweaveLeadersChanging
        # A node's restart costs a group two elections.
        expr: sum(increase(reweave_elections_won_total[15m])) > 4 * sum(reweave_replicas{role="leader"})
        labels: {severity: warning}
        annotations:
          summary: Leaders keep changing. Look for a slow disk, a starved node or a lossy link.
      - alert: ReweaveConsumerBehind
        expr: >
          sum by (consumer) (reweave_consumer_kept_readings)
          > 900 * scalar(sum(rate(reweave_readings_total[1h])))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.consumer }} keeps over 15 minutes of readings from being deleted. It is behind, or has readings in doubt."
      - alert: ReweaveMetersMisregistered
        expr: >
          sum by (reason) (rate(reweave_reports_unrecoverable_total{reason=~"bad_tag|wrong_length|wrong_profile|counter_reset|counter_too_old"}[30m]))
          > 0.001 * scalar(sum(rate(reweave_verdicts_total[30m])))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Intact frames are not delivered: {{ $labels.reason }}. Check that rejoins reach Reweave."
      - alert: ReweaveProcessDown
        expr: up{job=~"reweave-(forward|sync)"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} does not answer."
      - alert: ReweaveSyncFailing
        expr: reweave_sync_up == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Joins are not followed: the sync at {{ $labels.instance }} cannot use its {{ $labels.part }}."
      - alert: ReweaveAgentLosingReports
        expr: increase(reweave_agent_reports_total{outcome="turned_away"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The spool at {{ $labels.instance }} is full or failing, and reports are lost."
      - alert: ReweaveAgentOverloaded
        expr: increase(reweave_agent_lost_datagrams_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The shared agent at {{ $labels.instance }} cannot keep up with its gateways, and frames are lost."
      - alert: ReweaveAnswersLate
        expr: (increase(reweave_agent_late_downlinks_total[1h]) >= 5) / increase(reweave_agent_downlinks_total[1h]) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the downlinks reach the gateway at {{ $labels.instance }} too late."
      - alert: ReweaveShortSpools
        expr: max(reweave_short_spools) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The spools of {{ $value }} stations hold under eight hours of an outage. reweave status names them."
      - alert: ReweavePlainContested
        # Twice what plain's buckets earn in a day at 30,000 packets a second. Repair is left out, since it takes only what they leave.
        expr: >-
          sum(increase(reweave_expected_wrong_deliveries_total{check="mic"}[1d]))
          - (sum(increase(reweave_plain_repair_trials_total{account="charged"}[1d])) or vector(0)) / 2^32 > 1e-6
        labels: {severity: warning}
        annotations:
          summary: Many plain frames fail the MIC at a meter's own counter, so others may have to wait for a second frame. Look for wrong keys or a forging station.
      - alert: ReweaveUpgradeNotFinal
        expr: max(reweave_format_level{of="node"}) > max(reweave_format_level{of="cluster"})
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: An upgrade was begun over a day ago, and is not final. reweave status names the nodes that are left, and the fixes that wait.
