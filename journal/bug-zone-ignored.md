# With one relay down, calls and standby relays ignored zones

**Found by** model testers of broadcasts and of calls. With one of six relays down, 4 of 24 publishers had both relays in one zone. With
a zone's best relay down, 7 of 9 calls with `--zone` used another zone.

**Cause.** Each ranking moved only one relay: a publisher's second, and a call's first.

**Fix.** With two zones, no fixed order keeps a publisher's relays apart for every relay that may be down. So it ranks the next three relays
of other zones right after the best one that it uses. All of them would cost a constant search while a large zone is down.

A line's ranking has three relays of its zone among the first four. The second stays the best of all others, for a failure of the whole zone.
A call that has begun there moves once a relay of the zone has bridged it. A call does not move back after a failover.

**Cost.** One planned move of the standby link or the call. When a whole zone fails, a third link takes up to 400 ms longer, and a new standby 600 ms (computed).

**Tests.** `crates/client/tests/calls/zones.rs`.
