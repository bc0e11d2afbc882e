# A publisher or a call kept two useless relays

**Found by** a model reviewer of the promises ([finding 7](review-promises.md)).

## The publisher's two relays are cut off: fixed if the standby loses its parents

Only viewers at those two relays played. The standby took a copy, but the publisher linked to further relays only after a report of
invalid data. Now a standby that takes a copy and has no healthy parent sends `SourceLost` too, every 200 ms.

The test is `publisher_leaves_two_isolated_relays`. The cost is that two more relays learn the publisher's address during such a fault,
and may each take a copy.

## The publisher's two relays reach only each other, or withhold the stream together: fixed

Neither reports anything, and the publisher had no other witness. The other relays try their parents in rank order, so the best relay
that the publisher does not use is stalled too. The publisher now asks that relay for its greeting once a second, unless its own uplink
is short of room. After `Stalled` it links to two more relays, and keeps them while one of them takes a copy.

The test is `publisher_leaves_two_relays_that_reach_only_each_other`. The cost is a handshake a second, about 300 bytes of the uplink,
and that a third relay always sees the publisher's address. A fixed number of witnesses cannot outlast as many hostile relays: three still stop a broadcast.

## Both relays of a call alter bundles: fixed

They pass pings and signals, so both links were healthy, and the parties had no reason to open a third.

Only one party may see the damage, but both see each change of path. So both now suspect a path for 10 s once the call has left it
although its link was healthy and it had carried something. They keep one link more than there are suspects, within the limit of six
relays, and leave a suspect path as soon as a new one is bridged. An outage of the peer makes at most one suspect, and adds no link.

`call_leaves_two_altering_relays` passes its 40 seeds. An earlier attempt, which suspected every path that was left, had failed seed 17.
The cost is that a call which changes its path twice within 10 s shows both addresses to a third relay.
