# Viewers stay in their zone

## The problem

`busy-night-faults` on 21 machines collapsed for good at `413fdc6`. Each machine was a zone with three relays and 2,000 viewers, and
had one link of about 500 Mbit/s to all others. Four zones lost two relays. Their survivors answered about 500 handshakes a second, so a
few hundred viewers landed in other zones, and filled the link. The survivor's own stream then starved, every viewer of the
zone searched, and the handshakes alone (24,000 a second) kept the link full. A fifth of the audience never played again.

## The decision

| Rule | Why |
| --- | --- |
| A remote relay is tried only after the local handshakes have had 300 ms plus a round trip | The second round used to leave the zone after 100 ms |
| A responder with a queue answers a repeated initiation with a cookie, and then gets 2 s | A busy relay and a dead one looked alike. One fixed wait is too long for a dead zone, or too short for a crowd |
| With a local link, one remote handshake at a time, and a growing pause after a slow answer or a lost trial | The search must not sustain the congestion |
| A failed remote link gives way to a local one that lacks the stream too | It frees the link |
| Below its configured limits, a relay moves 0.5% of its viewers across zones in an update, not 12% | 60,000 redirects had added to it |
| A full local relay precedes a remote one | It still admits resuming viewers |

The rules were added together. The first three have selector tests; none was removed in turn from a whole run.

A viewer whose path to its relay is bad does the opposite, and tries another zone first: the relays of a site share that
path. For the same reason the publisher's standby relay is in another zone. With both top ranks in a site that was limited to 4 Mbit/s,
every other relay had depended on that site for 6 s.

## Results

On the 21 machines, the same seed no longer collapsed at `ce7fb99`. It still missed P5: 169 resumptions took over 3 s, the slowest 6.2 s,
because a survivor needed about 2 s for its handshakes.

`sim` now models such a link (`zone_link`), and `zone-links.toml` passes. If all three relays of a zone stop for 1.5 s, its viewers
still rush out and overload the link. It recovers on all of 8 seeds, but joins take up to 12.5 s, and other gaps up to 8.6 s.

Real commands in namespaces, with one of three sites in turn lossy, narrow or cut: 19 of 126 clients and faults were not whole within
4 s before, and 3 and 6 in two runs after, all at the narrow site. The longest video gap fell from 13.5 s to 1.8 and 5.7 s.

## Wrong guesses

- **A slow remote answer is useless.** A zone that is simply distant could then never be used. It is accepted for up to 800 ms.
  That costs the stopped zone above: with a limit of 300 ms, its slowest join took 6.7 s (other seeds).
- **A slow handshake means a distant relay.** The viewers of a busy relay then subscribed at a second, remote one. The first round
  trip is now that of the cookie, and a second link stays in the zone.
