# A publisher or a call kept two useless relays

**Found by** a model reviewer of the promises ([finding 7](review-promises.md)).

## The publisher's two relays are cut off: fixed if the standby loses its parents

Only viewers at those two relays played. The standby took a copy, but the publisher linked to further relays only after a report of
invalid data. Now a standby that takes a copy and has no healthy parent sends `SourceLost` too, every 200 ms.

The test is `publisher_leaves_two_isolated_relays`. The cost is that two more relays learn the publisher's address during such a fault,
and may each take a copy. By reading, two relays that still reach each other report nothing, so that case remains.

## Both relays of a call alter bundles: fixed

They pass pings and signals, so both links were healthy, and the parties had no reason to open a third.

Only one party may see the damage, but both see each change of path. So both now suspect a path for 10 s once the call has left it
although its link was healthy and it had carried something. They keep one link more than there are suspects, within the limit of six
relays, and leave a suspect path as soon as a new one is bridged. An outage of the peer makes at most one suspect, and adds no link.

`call_leaves_two_altering_relays` passes its 40 seeds. An earlier attempt, which suspected every path that was left, had failed seed 17.
The cost is that a call which changes its path twice within 10 s shows both addresses to a third relay.
