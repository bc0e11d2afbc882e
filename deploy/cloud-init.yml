#cloud-config
# Prepares a Debian or Ubuntu host as a relay that serves browsers. See docs/operations.md.
# It creates the relay's key, and starts the relay when the file manifest arrives in /var/lib/blindrelay-relay.

fqdn: relay-1.example.net # The name of the certificate.
prefer_fqdn_over_hostname: true

write_files:
  - path: /etc/systemd/system/blindrelay-relay.path
    content: |
      [Path]
      PathExists=/var/lib/blindrelay-relay/manifest
      [Install]
      WantedBy=multi-user.target

runcmd:
  - |
    set -eu
    # Host the package yourself, and take the checksum from its .sha256 file.
    curl --fail --location --output /root/blindrelay.deb https://files.example.org/blindrelay.deb
    echo 'PUT-THE-CHECKSUM-HERE  /root/blindrelay.deb' | sha256sum --check
    apt-get install --yes /root/blindrelay.deb
    install -m 644 /usr/share/blindrelay/deploy/sysctl.conf /etc/sysctl.d/60-blindrelay.conf
    sysctl --system
    install -D -m 644 /usr/share/blindrelay/deploy/browsers.conf /etc/systemd/system/blindrelay-relay.service.d/browsers.conf
    runuser -u blindrelay -- blindrelay -C /var/lib/blindrelay-relay key create >/root/relay.pub
    systemctl daemon-reload
    systemctl enable --now blindrelay-relay.path
