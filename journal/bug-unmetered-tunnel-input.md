# Input that no rate limit covered

A model that tested the limits found the first two faults on real relays. A model that reviewed the code found the others.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One address sent WebSocket pings at 50 Mbit/s, and the relay's UDP viewers got 0 to 14% of their audio in time | Only datagrams were charged to the address | Over two pings a second close the session. So do 37 KiB that carry no datagram, because empty fragments and TLS records never surface as messages. An address beyond its rate is not read, so TCP holds its input back |
| Twelve addresses opened and closed empty connections, and others' TLS handshakes took 3 s | `accept` was charged to the handshake pacer, and the rest waited in the kernel's queue, in order of arrival | Connections are accepted at once. A complete ClientHello waits in one of two queues, and addresses with few sessions get seven of eight turns |
| QUIC's PING and PATH_CHALLENGE got a reply each, without a limit | As for pings | Every frame counts as a datagram, but for padding, a close and one acknowledgement in a packet. So does each packet before the session's first datagram, and each from a new address |
| Such input lowered a relay's measured speed, and so withheld video | The capacity model does not count it | It is now bounded for each address, as datagrams are |
| A busy relay dropped 15 of 16 short packets of a handshake that took over 3 s | The kernel's filter exempted only the three newest tags | It exempts all tags from that of the oldest handshake in progress, for up to 10 s |

**Rejected.**

- Serving crowded addresses only while nobody else waits. A model that tested the fix kept an office with ten sessions out for good, with six ClientHellos from each of 24 addresses.
- Charging acknowledgements. 500 viewers behind one address send far more than 10,000 a second, and the relay's own packets cause them.
- Charging the measured time of each read. On a busy host, preemption would be charged to whoever is being read.
- Charging the pacer at a connection's first byte. One byte would then cost as much as a handshake. Charging afterwards misses a ClientHello that is followed by garbage.

**Cost.** While one handshake is slow, a busy thread also reads all acknowledgements of the sessions that began after it, for up to 10 s instead of 3. That [cost capacity](bug-slow-handshake-exempts-crowd.md).

**Open.** The filter still drops most short CONNECTION_CLOSE packets, which it cannot tell from acknowledgements. The session then ends at its idle timeout (`busy_server_reads_a_short_close`). A page now pads the reason of its own close, so that only the browser's remain. That has a unit test, and was not tried in a browser.

**Tests.** `crates/carrier/src/tests/web_socket.rs`, the last two of `floods.rs`, and `busy_server_reads_every_packet_of_a_slow_handshake_until_its_timeout`.
