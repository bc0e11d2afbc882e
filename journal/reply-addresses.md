# Replies leave from the address that was asked

**Problem.** A node on all interfaces let the routing table choose its source address. With a floating IP in the manifest,
replies came from the primary address, and no viewer behind a NAT ever played.

**Options.** Binding to the advertised address fails behind a cloud's 1:1 NAT, and loses the second address family. So the
socket reads each datagram's local address (`IP_PKTINFO`), and names it as the source of what it sends to that peer.

Microseconds of the sending thread for one message of 8 datagrams on loopback, medians of 41 alternating rounds with 1,000
receivers, on a shared machine (`cargo run --release -p blindrelay-net --example socket_cost`):

| Version | No table | Peer of the primary address | Peer of a secondary address |
| --- | --- | --- | --- |
| A source on every message | 6.65 | 7.25 | Not measured; the same path |
| A source only where the route's differs | 6.92 | 6.66 | 7.31 |

I expected the first version to be free, or even to save the kernel its choice of a source. It cost 0.4 to 0.6 µs a message, 5
to 9%, on every host. The second asks the kernel once for each peer and 30 s which source it would use, by connecting a
throwaway socket. The send path then looks into a table that is empty on an ordinary host. Lookups are limited to 2,000 a
second, so that a flood of new sources costs little; a peer that has not been looked up gets the explicit source, which is
always right. A host that serves a secondary address still pays, and can avoid that with `--listen`.

A client's socket has no table, because it must follow the routing table when its network changes.
