# With `--interface`, the kernel answered relays through another interface

**Found by** a model tester of the media commands, and one of the cluster.

**How it showed.** After an outage of a VPN that is not the default route, ICMP errors or TCP resets for the relay left through the local network, with the VPN's source address.

**Cause.** The client closed sockets to which the relay still sent. The kernel's answers for a closed port follow the host's routes.

**Fix.** A confined client keeps its last 32 UDP sockets open, which costs as many descriptors.
A process that was killed holds no socket, so only a routing rule on the host covers every case, and the threat model names it. Keeping abandoned TCP connections open was not tried.

**Test.** `confined_client_keeps_its_earlier_port_open`.
