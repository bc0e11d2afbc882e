# Dead hosts on a node's subnet blocked all its sends

**Found by** a model's [review of assumptions](review-assumptions.md).

**Symptom.** With the default send buffer and three absent hosts, a live peer received 11 of 200 datagrams.

**Cause.** The kernel holds up to 208 KiB for each unresolved neighbor for 3 s, and charges it to the socket.

**Fix.** A socket reads its buffer's occupancy after sending each eighth of its size. From a quarter on, it reads the neighbor table over
netlink and drops datagrams for hosts under resolution. One datagram restarts a failed resolution while the buffer is under half full.

**Failed attempt.** The table alone was not enough: a first burst to 50 hosts filled the buffer before they had entries. An address without
an entry now counts as failed if its subnet has a resolution under way.

**Tests.** `dead_ipv4_hosts_on_the_subnet_do_not_block_other_sends` and its IPv6 twin in `crates/net/tests/subnet.rs`. With 50 absent
hosts the live peer lost its first datagram, and now receives 400 of 400.

**Cost.** The systemd units allow `AF_NETLINK`. While dead hosts hold a quarter of the buffer, the first datagrams for a new live host on
their subnet can be dropped. A dead router is not filtered, because it is not the datagrams' destination; one holds at most half of the default buffer.
