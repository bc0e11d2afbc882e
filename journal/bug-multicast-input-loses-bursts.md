# A multicast input lost large bursts

**Found by** the model that wrote [the group of sockets](udp-input.md), which recorded it as a limit.

**How it showed.** At Linux's default `net.core.rmem_max`, a multicast input held only one socket's share of a large keyframe, and counted the rest as lost.

**Cause.** The kernel steers a unicast datagram to one socket of a group, but copies a multicast datagram to all.

**Fix.** A filter on each socket accepts the datagrams of one hash value. The kernel counts a filter's rejections as drops, so the loss is computed instead:
two more sockets reject everything, which counts the arrivals, and what arrived and was not read is lost. No attempt failed.

**Cost** (computed, only where `rmem_max` is below 4 MiB). At the default, the kernel offers each datagram to 22 sockets, and adds 21 to the host's `UdpInErrors`.
Datagrams with equal headers, checksums and last words share one socket.

**Tests.** Those of `crates/net/src/socket/burst_receiver.rs` also run with a group on the loopback interface.
