# Runs Prometheus with the project's rules.
source "$(dirname "${BASH_SOURCE[0]}")/operator.sh" || exit 2
rules_path=$CHECKOUT/deploy/prometheus-rules.yml

# start_prometheus PUBLISHER_TARGETS: scrapes the nodes of `create_cluster 3 2` as deploy/prometheus.yml does.
start_prometheus() {
    cat > prometheus.yml << END
global: { scrape_interval: 5s, evaluation_interval: 5s }
rule_files: ["$rules_path"]
scrape_configs:
  - { job_name: blindrelay-relay, static_configs: [{ targets: ["127.0.0.1:7501", "127.0.0.1:7502"] }] }
  - { job_name: blindrelay-roster, static_configs: [{ targets: ["127.0.0.1:7401", "127.0.0.1:7402", "127.0.0.1:7403"] }] }
  - { job_name: blindrelay-publisher, static_configs: [{ targets: [$1] }] }
END
    prometheus --config.file prometheus.yml --storage.tsdb.path tsdb --web.listen-address 127.0.0.1:9090 2> prometheus.log &
    wait_for_line prometheus.log "ready to receive" 20 || abort_setup "Prometheus: $(tail -1 prometheus.log)"
}

# Prints the name, severity and summary of each firing alert.
list_firing_alerts() {
    fetch_url 127.0.0.1:9090/api/v1/alerts |
        jq -r '.data.alerts[] | select(.state == "firing") | "\(.labels.alertname) \(.labels.severity) \(.annotations.summary)"'
}
