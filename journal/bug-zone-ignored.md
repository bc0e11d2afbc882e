# With one relay down, calls and standby relays ignored zones

**Found by** model testers of broadcasts and of calls. With one of six relays down, 4 of 24 publishers had both relays in one zone. With
a zone's best relay down, 7 of 9 calls with `--zone` used another zone.

**Cause.** Each ranking moved only one relay: a publisher's second, and a call's first.

**Fix.** With two zones, no fixed order keeps a publisher's relays apart for every relay that may be down. So it ranks the next three relays
of other zones right after the best one that it uses. All of them would cost a constant search while a large zone is down.

A line's ranking has three relays of its zone among the first four. The second stays the best of all others, for a failure of the whole zone.
A call that has begun there moves once a relay of the zone has bridged it. A call does not move back after a failover.

**Cost.** One planned move of the standby link or the call. When a whole zone fails, a third link takes up to 400 ms longer, and a new standby 600 ms (computed).

## After a lost handshake

**Found by** a model tester of the cluster: 4 to 16% of the calls with packet loss began and stayed outside their zone.

**Cause.** If the best relay's handshake was lost, the second relay could finish the call's handshake first. The move above excluded the best
relay, because a late answer might mean a slow path.

**Fix.** The call moves there too, unless that relay's round trip is over 200 ms longer. With 20% loss at both parties and a round trip of 2 ms,
10 of 100 simulated calls never reached the zone before, and none does now. With 60 ms it was none in both cases.

A call without media still fails over for loss alone, and then stays at its standby relay in another zone: 31 of 200 within 4 s, with 20% loss and 60 ms.
That is a failover, after which the manual allows any zone.

**Tests.** `crates/client/tests/calls/zones.rs`.
