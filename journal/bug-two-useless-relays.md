# A publisher or a call kept two useless relays

**Found by** a model reviewer of the promises ([finding 7](review-promises.md)).

## The publisher's two relays are cut off: fixed if the standby loses its parents

Only viewers at those two relays played. The standby took a copy, but the publisher linked to further relays only after a report of
invalid data. Now a standby that takes a copy and has no healthy parent sends `SourceLost` too, every 200 ms.

The test is `publisher_leaves_two_isolated_relays`. The cost is that two more relays learn the publisher's address during such a fault,
and may each take a copy. By reading, two relays that still reach each other report nothing, so that case remains.

## Both relays of a call alter bundles: open

They pass pings and signals, so both links are healthy, and the parties have no reason to open a third.

One attempt marked a path as suspect for 30 s after the call had left it, kept one link more than there were suspects, and moved to a
bridged path without suspicion after 1.3 s without a frame. `call_leaves_two_altering_relays` passed seeds 1 to 16 with it. In seed 17 one
call stayed silent for all 14 s. That was not traced, and the attempt was not kept.
