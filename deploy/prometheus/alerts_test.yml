# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a sound cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="reweave"}', values: 1x130}
      - {series: 'reweave_alerts', values: 0x130}
      - {series: 'reweave_replicas{role="leader"}', values: 8x130}
      - {series: 'reweave_elections_won_total', values: 8x120 24x9}
      - {series: 'reweave_readings_total{outcome="clean"}', values: 0+60000x130}
      - {series: 'reweave_verdicts_total', values: 0+180000x130}
      - {series: 'reweave_reports_acked_total', values: 0+180000x130}
      - {series: 'reweave_reports_refused_total{reason="overloaded"}', values: 0+10x130}
      - {series: 'reweave_reports_unrecoverable_total{reason="noise"}', values: 0+45000x130}
      - {series: 'reweave_reports_unrecoverable_total{reason="bad_tag"}', values: 0+1x130}
      - {series: 'reweave_resolve_seconds_count', values: 0+1000x130}
      - {series: 'reweave_resolve_seconds_bucket{le="10"}', values: 0+1000x130}
      - {series: 'reweave_ack_seconds_count', values: 0+1000x130}
      - {series: 'reweave_ack_seconds_bucket{le="0.05"}', values: 0+995x130}
      - {series: 'reweave_searches_total', values: 0+1000x130}
      - {series: 'reweave_searches_dropped_total', values: 0+1x130}
      - {series: 'reweave_expected_wrong_deliveries_total{check="tag"}', values: 0+0.000000001x130}
      - {series: 'reweave_expected_wrong_deliveries_total{check="mic"}', values: 0+0.0000000003x130}
      - {series: 'reweave_disk_free_bytes', values: 50x130}
      - {series: 'reweave_disk_size_bytes', values: 100x130}
      - {series: 'reweave_consumer_kept_readings', values: 5000x130}
      - {series: 'up{job="reweave-forward"}', values: 1x130}
      - {series: 'up{job="reweave-station"}', values: 0x130}
      - {series: 'reweave_sync_up{part="events"}', values: 1x130}
      - {series: 'reweave_agent_reports_total{to="cluster",outcome="turned_away"}', values: 7x130}
      - {series: 'reweave_agent_lost_datagrams_total', values: 7x130}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 130m, exp_samples: []}

  - name: each trouble raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="reweave"}', values: 0x130}
      - {series: 'reweave_alerts', values: 1x130}
      - {series: 'reweave_problems{kind="no_leader",risk="at_risk"}', values: 1x130}
      - {series: 'reweave_replicas{role="leader"}', values: 8x130}
      - {series: 'reweave_elections_won_total', values: 0+8x130}
      - {series: 'reweave_readings_total{outcome="clean"}', values: 5x130}
      - {series: 'reweave_verdicts_total', values: 0+180000x130}
      - {series: 'reweave_reports_acked_total', values: 0x130}
      - {series: 'reweave_reports_refused_total{reason="disk_full"}', values: 0+1000x130}
      - {series: 'reweave_reports_unrecoverable_total{reason="counter_reset"}', values: 0+1000x130}
      - {series: 'reweave_resolve_seconds_count', values: 0+1000x130}
      - {series: 'reweave_resolve_seconds_bucket{le="10"}', values: 0+1000x125 125999+1000x4}
      - {series: 'reweave_ack_seconds_count', values: 0+1000x130}
      - {series: 'reweave_ack_seconds_bucket{le="0.05"}', values: 0+980x130}
      - {series: 'reweave_searches_total', values: 0+1000x130}
      - {series: 'reweave_searches_dropped_total', values: 0+50x130}
      - {series: 'reweave_expected_wrong_deliveries_total{check="tag"}', values: 0+0.000000003x130}
      - {series: 'reweave_expected_wrong_deliveries_total{check="mic"}', values: 0+0.0000001x130}
      - {series: 'reweave_disk_free_bytes', values: 10x130}
      - {series: 'reweave_disk_size_bytes', values: 100x130}
      - {series: 'reweave_consumer_kept_readings', values: 5000x130}
      - {series: 'up{job="reweave-forward"}', values: 0x130}
      - {series: 'reweave_sync_up{part="events"}', values: 0x130}
      - {series: 'reweave_agent_reports_total{to="cluster",outcome="turned_away"}', values: 0+1x130}
      - {series: 'reweave_agent_lost_datagrams_total', values: 0+1x130}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 130m
        exp_samples:
          - {labels: '{alertname="ReweaveDegraded"}', value: 1}
          - {labels: '{alertname="ReweaveDataAtRisk"}', value: 1}
          - {labels: '{alertname="ReweaveNoNodeAnswers"}', value: 1}
          - {labels: '{alertname="ReweaveNoReadings"}', value: 1}
          - {labels: '{alertname="ReweaveDeadlineMissed"}', value: 1}
          - {labels: '{alertname="ReweaveRiskOverBudget"}', value: 1}
          - {labels: '{alertname="ReweaveDiskLow"}', value: 1}
          - {labels: '{alertname="ReweaveNodeDown"}', value: 1}
          - {labels: '{alertname="ReweaveRefusing"}', value: 1}
          - {labels: '{alertname="ReweaveSlowAcknowledgements"}', value: 1}
          - {labels: '{alertname="ReweaveSearchesDropped"}', value: 1}
          - {labels: '{alertname="ReweaveLeadersChanging"}', value: 1}
          - {labels: '{alertname="ReweaveConsumerBehind"}', value: 1}
          - {labels: '{alertname="ReweaveMetersMisregistered"}', value: 1}
          - {labels: '{alertname="ReweavePlainContested"}', value: 1}
          - {labels: '{alertname="ReweaveProcessDown"}', value: 1}
          - {labels: '{alertname="ReweaveSyncFailing"}', value: 1}
          - {labels: '{alertname="ReweaveAgentLosingReports"}', value: 1}
          - {labels: '{alertname="ReweaveAgentOverloaded"}', value: 1}

  - name: a problem raises an alert within five minutes, though each node restarts meanwhile
    interval: 1m
    input_series:
      - {series: 'reweave_alerts{instance="1"}', values: 0 1 0 1 1 1}
      - {series: 'reweave_alerts{instance="2"}', values: 0 1 1 0 1 1}
      - {series: 'reweave_alerts{instance="3"}', values: 0 1 1 1 0 1}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="ReweaveDegraded"}', value: 1}

  - name: a node that is cut off wakes nobody while another reaches more
    interval: 1m
    input_series:
      - {series: 'reweave_problems{instance="one",kind="no_leader",risk="at_risk"}', values: 1x20}
      - {series: 'reweave_nodes_answering{instance="one"}', values: 1x20}
      - {series: 'reweave_nodes_answering{instance="two"}', values: 2x10 1x9}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="ReweaveDataAtRisk"}', eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ReweaveDataAtRisk",alertstate="firing"})', eval_time: 20m, exp_samples: [{labels: '{}', value: 1}]}

  - name: a standstill raises its own alert, though it was counted before the first scrape
    interval: 1m
    input_series:
      - {series: 'reweave_standstill_wait_seconds_count', values: _x30 7x30}
      - {series: 'reweave_standstill_wait_seconds_bucket{le="10"}', values: _x30 2x30}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="ReweaveStoodStill"})', eval_time: 32m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ReweaveStoodStill"})', eval_time: 50m, exp_samples: []}

  - name: only a gateway with many late answers, and a large share of them, is named
    interval: 1m
    input_series:
      - {series: 'reweave_agent_downlinks_total{instance="slow"}', values: 0+10x90}
      - {series: 'reweave_agent_late_downlinks_total{instance="slow"}', values: 0+3x90}
      - {series: 'reweave_agent_downlinks_total{instance="busy"}', values: 0+100x90}
      - {series: 'reweave_agent_late_downlinks_total{instance="busy"}', values: 0+3x90}
      - {series: 'reweave_agent_downlinks_total{instance="quiet"}', values: 0x45 2x45}
      - {series: 'reweave_agent_late_downlinks_total{instance="quiet"}', values: 0x45 2x45}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="ReweaveAnswersLate",alertstate="firing"})
        eval_time: 90m
        exp_samples: [{labels: '{instance="slow"}', value: 1}]

  - name: frames that the network server's spool turns away raise an alert too
    interval: 1m
    input_series:
      - {series: 'reweave_agent_reports_total{to="network_server",outcome="turned_away"}', values: 0+1x10}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ReweaveAgentLosingReports", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{}', value: 1}]

  - name: each faulty gateway raises one alert, which is its own
    interval: 1m
    input_series:
      - {series: 'reweave_alerts{instance="1"}', values: 1x20}
      - {series: 'reweave_problems{instance="1",kind="station_down",risk="at_risk"}', values: 1x20}
      - {series: 'reweave_station_fault{instance="1",station="a",fault="station_down"}', values: 1x20}
      - {series: 'reweave_station_fault{instance="2",station="a",fault="station_down"}', values: 1x20}
      - {series: 'reweave_station_fault{instance="2",station="b",fault="station_down"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ReweaveStationFault"}', value: 2}
