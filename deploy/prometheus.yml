# An example configuration. The alert rules and the dashboard rely on these job names. See docs/monitoring.md.
# The endpoints default to 127.0.0.1: give each process its target's address with --metrics.

global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - prometheus-rules.yml

scrape_configs:
  # `blindrelay manifest follow --prometheus-targets FILE` lists the jobs blindrelay-relay, -roster and -distributor.
  - job_name: blindrelay-nodes
    # Relays are not trusted, so none may send Prometheus elsewhere or fill its memory.
    follow_redirects: false
    body_size_limit: 1MB
    sample_limit: 2000
    file_sd_configs:
      - files: [blindrelay/targets.json]
  - job_name: blindrelay-membership
    static_configs:
      - targets: [] # Such as "192.0.2.41:7481".
  # List only publishers that always run, because one that has ended fires an alert.
  - job_name: blindrelay-publisher
    static_configs:
      - targets: [] # Such as "192.0.2.31:7410".
  - job_name: blindrelay-gateway
    static_configs:
      - targets: [] # Such as "192.0.2.11:7443".
