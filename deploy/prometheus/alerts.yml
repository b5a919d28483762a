# Example alerts for one cluster. docs/operations.md says what to do about each.
groups:
  - name: reweave
    rules:
      - alert: ReweaveNoLeader
        expr: reweave_replicas{role="leaderless"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows no leader for {{ $value }} groups. reweave status says for what they wait."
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
      - alert: ReweaveNodeNotReady
        expr: reweave_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up."
      - alert: ReweaveNodeAlert
        expr: reweave_alerts > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} raises an alert, which reweave status prints."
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
          sum by (consumer) (reweave_consumer_lag_readings)
          > 900 * scalar(sum(rate(reweave_readings_total[1h])))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.consumer }} is over 15 minutes of readings behind, and none of them can be deleted."
      - alert: ReweaveMetersMisregistered
        expr: >
          sum by (reason) (rate(reweave_reports_unrecoverable_total{reason=~"bad_tag|wrong_length|wrong_profile|counter_reset|counter_too_old"}[30m]))
          > 0.001 * scalar(sum(rate(reweave_verdicts_total[30m])))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Intact frames are not delivered: {{ $labels.reason }}. Check that rejoins reach Reweave."
      - alert: ReweaveUnknownMeters
        expr: >
          sum(rate(reweave_reports_unrecoverable_total{reason="unknown_meter"}[10m]))
          / sum(rate(reweave_verdicts_total[10m])) >= 0.1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of reports are of no known meter. Check that joins reach Reweave."
      - alert: ReweaveReadingsLost
        # A late reading takes its loss back. One lost for nine delivered is a tenth of all.
        expr: >
          9 * (sum(rate(reweave_readings_lost_total[30m])) - sum(rate(reweave_readings_taken_back_total{was="lost"}[30m])))
          > sum(rate(reweave_readings_total[30m]))
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Over a tenth of readings are lost. reweave report says where.
      - alert: ReweaveStationsGone
        # A quantile, since a station that is moving has two connections for a moment.
        expr: sum(reweave_station_connections) < 0.8 * quantile_over_time(0.99, sum(reweave_station_connections)[1d:1m])
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} stations are connected, a fifth fewer than in the last day. reweave stations list names the others."
      - alert: ReweaveConsumerStalled
        expr: max by (consumer) (reweave_consumer_stalled_seconds) > 60
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.consumer }} has left readings waiting for {{ $value | humanizeDuration }}. Its forwarder or target is down."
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
        expr: increase(reweave_agent_reports_total{to="cluster", outcome="turned_away"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The spool at {{ $labels.instance }} is full or failing, and reports are lost."
      - alert: ReweaveKeptFramesCrowded
        expr: max(reweave_kept_room_used_ratio) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "Frames that wait for their meters' keys have used {{ $value | humanizePercentage }} of a station's room. Import the meters, or raise --kept-bytes."
      - alert: ReweaveKeptFramesAgeing
        # Another network's meters lose about as many every day, which is no news.
        expr: >
          sum(reweave_kept_expiring_frames)
          > 1.125 * sum(increase(reweave_kept_frames_ended_total{outcome="expired"}[1d]))
          + 4 * sqrt(sum(increase(reweave_kept_frames_ended_total{outcome="expired"}[1d])))
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} frames that wait for their meters' keys are dropped within a day, which is more than usual."
      - alert: ReweaveKeptFramesDropped
        expr: sum(increase(reweave_kept_frames_ended_total{outcome="dropped"}[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: Frames with no keys are dropped for want of room.
      - alert: ReweavePlainContested
        # Twice what plain's buckets earn in a day at 30,000 packets a second.
        expr: sum(increase(reweave_expected_wrong_deliveries_total{check="mic"}[1d])) > 1e-6
        labels: {severity: warning}
        annotations:
          summary: Many plain frames fail the MIC at a meter's own counter, so others may have to wait for a second frame. Look for wrong keys or a forging station.
      - alert: ReweaveUpgradeNotFinal
        expr: max(reweave_format_level{of="node"}) > max(reweave_format_level{of="cluster"})
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: An upgrade was begun over a day ago, and is not final. reweave status names the nodes that are left, and the fixes that wait.
      - alert: ReweaveCertificateExpiring
        expr: reweave_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}'s certificate expires in {{ $value | humanizeDuration }}."
