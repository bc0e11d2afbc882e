# With `--interface`, the kernel answered relays through another interface

**Found by** a model tester of the media commands, and one of the cluster.

**How it showed.** After an outage of a VPN that is not the default route, ICMP errors or TCP resets for the relay left through the local network, with the VPN's source address.

**Cause.** The client closed sockets to which the relay still sent. The kernel's answers for a closed port follow the host's routes.

**Fix.** A confined client keeps its last 32 UDP sockets and 32 TCP connections open. That costs as many descriptors, and a gateway holds an abandoned session for 15 s.
A process that was killed holds no socket, so only a routing rule on the host covers every case, and the threat model names it.

**That was not enough.** After an outage of 8 s, one or two TCP resets still left in each of three runs, presumably for the sockets of a search for manifests, which
has its own connector. Letting abandoned connection attempts run to their end did not change that, and was dropped.

**Second fix.** The client asks the kernel (`RTM_GETROUTE`) for the route from each address of the interface, as root because the kernel's replies
are routed so. It refuses to start if one uses another interface, and prints the commands that add the rule. In
`tests/reproductions/calls/kernel-answers-outside-interface`, the packets outside the interface fell from 9 to 0.

| Option | Result |
| --- | --- |
| Check only the known relays | Misses proxies, and relays of a later manifest. A documentation address stands for those |
| Check only that address | Misses a host route, such as the one to the VPN's server |
| Add the rule automatically | Needs root, and would have to outlive the process |
| End the call when the routes change | Closing the sockets is what causes the replies |

A wrong guess: that a lookup with both a source and an interface names that interface's gateway. With IPv6 it returned the other interface's.

**Tests.** That script, `interface_is_refused_until_the_routes_from_its_addresses_use_it`, `host_route_outside_the_default_interface_is_refused`,
`confined_client_keeps_its_earlier_port_open` and `confined_client_keeps_an_abandoned_connection_open`.
