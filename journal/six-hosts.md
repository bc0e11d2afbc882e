# The operator's steps, on six hosts

**Problem.** The steps of [Set up a cluster](../docs/operations.md#set-up-a-cluster) had run only against mocks of ssh and systemd. So no unit had ever started under its own sandbox settings,
and the package's scripts had never met a running systemd.

**Method.** A model developer followed the page with six minimal Debian 12 systems, each booted by `systemd-nspawn` in a network namespace of its own, with sshd and nothing else.
Pebble answered under the name of Let's Encrypt, and the operator's tools and Chromium trusted its root. The operator's package was unpacked instead of installed, and the keys had no passphrase.

| Step | Result |
| --- | --- |
| `blindrelay-hosts install` | **Failed on the first host:** a container cannot set `net.core.rmem_max`, and the script stopped there. It now warns, and so does the cloud-init example |
| The other steps | `status --site` succeeded 15 s after the last one. Both relays and the site had their certificates |
| The link, in Chromium | It played, over WebSocket. Chromium accepts only public roots for QUIC; with `--webtransport-developer-mode` it used WebTransport |
| The units of a distributor, the membership service, a publisher, a gateway and an enrolled relay | Each started from its documented files |
| All six hosts powered off during a broadcast, and booted | Within 14 s the listed nodes served, and the publisher was live again. The link played |

Real DNS, a public authority, Ubuntu and cloud-init itself were not tested.
