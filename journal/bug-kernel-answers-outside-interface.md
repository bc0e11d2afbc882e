# With `--interface`, the kernel answered relays through another interface

**Found by** a model tester of the media commands, and one of the cluster.

**How it showed.** After an outage of a VPN that is not the default route, ICMP errors or TCP resets for the relay left through the local network, with the VPN's source address.

**Cause.** The client closed sockets to which the relay still sent. The kernel's answers for a closed port follow the host's routes.

**Fix.** A confined client keeps its last 32 UDP sockets and 32 TCP connections open. That costs as many descriptors, and a gateway holds an abandoned session for 15 s.
A process that was killed holds no socket, so only a routing rule on the host covers every case, and the threat model names it.

**What remains.** After an outage of 8 s, one or two TCP resets still left in each of three runs, presumably for the sockets of a search for manifests, which
has its own connector. Letting abandoned connection attempts run to their end did not change that, and was dropped.
`tests/reproductions/calls/kernel-answers-outside-interface` is expected to fail.

**Test.** `confined_client_keeps_its_earlier_port_open` and `confined_client_keeps_an_abandoned_connection_open`.
