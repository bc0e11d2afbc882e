# An example configuration. The alert rules and the dashboard rely on these job names. See docs/monitoring.md.
# The endpoints default to 127.0.0.1: give each process its target's address with --metrics.

global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - prometheus-rules.yml

scrape_configs:
  - job_name: blindrelay-relay
    static_configs:
      - targets: ["10.0.0.1:7400", "10.0.0.2:7400"]
  - job_name: blindrelay-roster
    static_configs:
      - targets: ["10.0.0.11:7401", "10.0.0.12:7401", "10.0.0.13:7401"]
  - job_name: blindrelay-distributor
    static_configs:
      - targets: ["10.0.0.31:7402", "10.0.0.32:7402"]
  - job_name: blindrelay-membership
    static_configs:
      - targets: ["10.0.0.41:7481", "10.0.0.42:7481"]
  - job_name: blindrelay-publisher
    static_configs:
      - targets: ["10.0.0.21:7410"]
  - job_name: blindrelay-gateway
    static_configs:
      - targets: ["10.0.0.1:7443", "10.0.0.2:7443"]
