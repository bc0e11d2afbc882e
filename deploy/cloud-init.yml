#cloud-config
# Makes a new Debian or Ubuntu host an enrolled relay that serves browsers. See docs/enrollment.md.

fqdn: relay-7.example.net # Its DNS name, which must lead to the host's public address.
prefer_fqdn_over_hostname: true
# Otherwise that name resolves to a loopback address on the host itself.
manage_etc_hosts: false
package_update: true
packages: [ca-certificates, curl]

write_files:
  - path: /var/lib/blindrelay-relay/enrollment.key
    permissions: "0600"
    content: PUT-THE-TEXT-OF-enrollment.key-HERE
  - path: /var/lib/blindrelay-relay/manifest
    content: PUT-THE-TEXT-OF-manifest-HERE
  - path: /etc/default/blindrelay-relay
    content: |
      # Such as --zone, --threads and --metrics.
      FLAGS=""

runcmd:
  - |
    set -eu
    # Host the package yourself, and take the checksum from its .sha256 file.
    curl --fail --location --output /root/blindrelay.deb https://files.example.org/blindrelay.deb
    echo 'PUT-THE-CHECKSUM-HERE  /root/blindrelay.deb' | sha256sum --check
    apt-get install --yes /root/blindrelay.deb
    chown -R blindrelay: /var/lib/blindrelay-relay
    install -m 644 /usr/share/blindrelay/deploy/sysctl.conf /etc/sysctl.d/60-blindrelay.conf
    sysctl -p /etc/sysctl.d/60-blindrelay.conf || echo "warning: in a container, apply these settings on its host" >&2
    install -D -m 644 /usr/share/blindrelay/deploy/enrolled.conf /etc/systemd/system/blindrelay-relay.service.d/enrolled.conf
    systemctl daemon-reload
    systemctl enable --now blindrelay-relay
