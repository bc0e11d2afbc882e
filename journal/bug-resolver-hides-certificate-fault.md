# A silent resolver hid a wrong pin

A model tester of the gateway renewed a pinned certificate on a network that drops all UDP, including DNS. `watch` with the old ticket said that
a gateway "does not accept a TCP connection". `status`, whose manifest listed the new pin second, showed every node as `unreachable`.

`race_connections` returned the last fault of its two attempts. The node's address failed at once with `Certificate`, and the name 9.5 s later
with `Connect`. A name that reached no server now yields to the address's fault, whichever ends first. `status` succeeds because one handshake
now [accepts both pins](bug-second-pin.md).

The fix costs nothing. The warning still comes only when the name has timed out: another server may answer at the node's address while a slow
name leads to the gateway, so an earlier warning could be false.

Test: `name_that_times_out_does_not_hide_the_fault_at_the_address`.
