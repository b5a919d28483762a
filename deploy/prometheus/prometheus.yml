# Each process serves metrics at its --http address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: reweave
    static_configs:
      - targets: ["10.0.0.1:9470", "10.0.0.2:9470", "10.0.0.3:9470"]
  # Three series for each gateway. No alert needs them.
  - job_name: reweave-gateways
    metrics_path: /metrics/stations
    scrape_interval: 1m
    static_configs:
      - targets: ["10.0.0.1:9470", "10.0.0.2:9470", "10.0.0.3:9470"]
  - job_name: reweave-forward
    static_configs:
      - targets: ["10.0.0.5:9471"]
  - job_name: reweave-sync
    static_configs:
      - targets: ["10.0.0.5:9472"]
  # Only for gateways that Prometheus can reach. The nodes tell when stations are gone.
  - job_name: reweave-station
    static_configs:
      - targets: ["10.1.0.1:9473"]
