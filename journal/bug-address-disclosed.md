# A call party's address reached too many relays, and left `--interface`

Model testers of calls, of the network and of the clients found these with packet counters on a router.

| How it showed | Cause |
| --- | --- |
| After a source's own outage of 2 to 5 s, 12 to 22 of 24 relays had its address. The promise is six | The limit applied to simultaneous links. Handshakes went to 16 candidates, and each manifest search asked 12 random relays. Reporters had no limit |
| With an expired manifest, `call listen --interface` sent 3 datagrams and 4 DNS queries through the default route | The successor was fetched before the flag was read |
| With `--interface` and a host name in `HTTPS_PROXY`, the TCP fallback never connected | The name may not be looked up, and no direct connection followed |

## Fix

A party cannot tell a dead relay from its own dead downlink, so `RelayBudget` counts a relay from the first datagram sent to it.
It supplies the selector's only candidates, and the sources of the manifest search and of a listener's first survey, which now uses the
interface. Gateways follow the links. The six cover both address families, gateways and a second zone.

An invite must outlive its relays. So a relay that the manifest no longer lists stops counting, and with a bootstrap name one of the six is
reserved for an address of that name, which is asked only after the other five have not answered.

Rejected without being built: counting only relays that answer, which a downlink outage defeats; a budget that refills with time, which
only slows the disclosure; and exempting the names' addresses, which a caching resolver supplies during an outage.

## Cost

Availability. A party whose six relays (five with a name) are all down, blocked or full stays in `no-relay`, and names `--max-relays`.
If half of 60 relays fail at random, that affects 1.2% of the lines, or 2.6% with a name (computed). The same holds for an old invite without
a name whose first six relays are retired, and for one whose name yields a dead address, until the command is started again.

## What the limit cannot cover

It holds for one process, since `call dial` writes nothing to disk. The next process chooses the same relays from the same manifest, but
may draw another address of the name. A relay that is retired has seen the address in addition to the six that are listed.

## Tests

`crates/client/tests/calls/relay_limit.rs`, the unit tests of `relay_budget.rs` and `relay_subset.rs`, the two `relay_limit` tests of
`crates/cli/tests/commands/calls.rs`, and the proxy test of `firewall.rs`.
