# Alert rules for the jobs of prometheus.yml. See docs/monitoring.md.

groups:
  - name: blindrelay-broadcast
    rules:
      - alert: BlindrelayEncoderStopped
        # The upper bound ends the alert of a publisher that keeps running between broadcasts.
        expr: blindrelay_input_age_seconds > 5 < 900
        labels: { severity: critical }
        annotations:
          summary: "The encoder of {{ $labels.instance }} has sent nothing for {{ $value | humanizeDuration }}."
      - alert: BlindrelayPublisherDown
        expr: up{job="blindrelay-publisher"} == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "The publisher {{ $labels.instance }} does not answer."
      - alert: BlindrelayBroadcastInterrupted
        expr: blindrelay_state{job="blindrelay-publisher", state!~"serving|standby"}
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "The publisher {{ $labels.instance }} is {{ $labels.state }}."
          description: "Paused: no majority of the roster answers. Unreachable: no relay takes the stream."
      - alert: BlindrelayInputDropped
        expr: increase(blindrelay_events_total{reason=~"input_(frame_late|frame_undelivered|rendition_dropped|datagram_overflow|damaged)"}[1m]) > 10
        labels: { severity: warning }
        annotations:
          summary: "The publisher {{ $labels.instance }} drops input: {{ $labels.reason }}."
          description: "Late, undelivered and dropped frames mean that the uplink is slower than the encoder's bitrate."
      - alert: BlindrelayCredentialExpiring
        expr: blindrelay_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The credential of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: BlindrelayAudienceTooLarge
        expr: blindrelay_audience{job="blindrelay-publisher"} > 2000
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The publisher {{ $labels.instance }} admits {{ $value }} viewers itself, so a restart would be slow."
          description: "Run key distributors, and reissue credentials and tickets from before release 0.4.0."
      - alert: BlindrelayAdmissionSlow
        expr: blindrelay_admission_delay_seconds > 3
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "Joiners wait {{ $value | humanizeDuration }} for {{ $labels.instance }}."

  - name: blindrelay-nodes
    rules:
      - alert: BlindrelayRelayDown
        expr: >
          up{job="blindrelay-relay"} == 0
          or (blindrelay_serving{job="blindrelay-relay"} == 0 unless ignoring (state) blindrelay_state{state="manifest_expired"})
        # A drain and a restart take less.
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "The relay {{ $labels.instance }} is not serving."
      - alert: BlindrelayRosterNodeDown
        expr: >
          up{job="blindrelay-roster"} == 0
          or (blindrelay_serving{job="blindrelay-roster"} == 0 unless ignoring (state) blindrelay_state{state="manifest_expired"})
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "The roster node {{ $labels.instance }} is not serving."
      - alert: BlindrelayDistributorDown
        expr: >
          up{job="blindrelay-distributor"} == 0
          or (blindrelay_serving{job="blindrelay-distributor"} == 0 unless ignoring (state) blindrelay_state{state="manifest_expired"})
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "The key distributor {{ $labels.instance }} is not serving."
      - alert: BlindrelayMembershipDown
        expr: up{job="blindrelay-membership"} == 0 or blindrelay_serving{job="blindrelay-membership"} == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "The membership service {{ $labels.instance }} is not serving."
      - alert: BlindrelayGatewayDown
        expr: up{job="blindrelay-gateway"} == 0 or blindrelay_serving{job="blindrelay-gateway"} == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "The gateway {{ $labels.instance }} is not serving."
      - alert: BlindrelayCertificateExpiring
        expr: blindrelay_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: BlindrelayRosterMajorityLost
        # A running node serves with an expired manifest, which BlindrelayManifestExpiring reports.
        expr: >
          (sum(blindrelay_state{job="blindrelay-roster", state=~"serving|manifest_expired"}) or vector(0))
          <= count(up{job="blindrelay-roster"}) / 2
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value }} roster nodes are serving, so broadcasts pause and removals fail."
      - alert: BlindrelayRelayNearLimit
        expr: blindrelay_viewers / blindrelay_viewer_limit > 0.9 or blindrelay_worker_busy_ratio > 0.85
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The relay {{ $labels.instance }} is at {{ $value | humanizePercentage }} of its viewer or CPU limit."
      - alert: BlindrelayViewerLossHigh
        expr: blindrelay_viewer_loss_ratio > 0.25 and blindrelay_viewers >= 20
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The viewers of {{ $labels.instance }} lose {{ $value | humanizePercentage }} of their packets."
      - alert: BlindrelaySocketBufferFull
        expr: increase(blindrelay_events_total{reason=~"socket_(send|receive)_buffer_full"}[5m]) > 100
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops datagrams: {{ $labels.reason }}. Install deploy/sysctl.conf."
      - alert: BlindrelayRosterNearLimit
        expr: blindrelay_roster_entries / blindrelay_roster_entry_limit > 0.8
        labels: { severity: warning }
        annotations:
          summary: "The roster node {{ $labels.instance }} is {{ $value | humanizePercentage }} full."

  - name: blindrelay-manifest
    rules:
      - alert: BlindrelayManifestExpiring
        expr: min(blindrelay_manifest_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The manifest expires in {{ $value | humanizeDuration }}. Sign and push a new one."
      - alert: BlindrelayManifestOutdated
        expr: blindrelay_manifest_version < scalar(max(blindrelay_manifest_version)) or blindrelay_manifest_stored == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks the newest manifest, or cannot store it."
