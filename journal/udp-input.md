# UDP input: a group of sockets instead of a larger buffer

**Problem.** At Linux's default `net.core.rmem_max` of 208 KiB, a socket holds 184 datagrams of 1,316 bytes. An encoder
writes a 400 kB keyframe, 304 datagrams, in about a millisecond. Of such bursts 39% vanished, and nothing counted them.

**Options.**

| Option | Result |
| --- | --- |
| Tell the operator to raise `rmem_max` | Not a fix: the publisher often runs on a studio's desktop |
| `SO_RCVBUFFORCE` | Needs `CAP_NET_ADMIN`. It would have passed a reproduction that runs as root, and helped no user |
| A thread that only reads | Not built. It has about 0.5 ms to wake before the buffer is full, which no loaded machine guarantees |
| 20 sockets on the port with `SO_REUSEPORT`, steered at random by a three-instruction BPF program | Chosen. 0 of 3,040 datagrams lost in the reproduction, and 1,600 queued without any reader in the test |

The sockets share 8 MiB, so a host with a large `rmem_max` uses one. `SO_TIMESTAMPNS` restores the order. One pass over the
sockets is not enough, because an earlier datagram can arrive in a socket that was just found empty: a datagram is
released only after a further whole pass. The timestamps also replaced a 20 ms poll that estimated a datagram's age after a
suspension.

**Limits.** Every socket of a group gets a copy of a multicast or broadcast datagram. Multicast therefore [needs filters](bug-multicast-input-loses-bursts.md),
and broadcast copies are dropped by their equal timestamps. The kernel enables timestamps asynchronously, so the order is
not guaranteed in the first moments after binding, when the publisher is not yet live. A step back of the wall clock can
reorder the datagrams of one pass.
