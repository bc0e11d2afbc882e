# Keys that lapse, and when a key may be used

## A restored snapshot

A fresh roster view used to extend an expired generation, so a publisher that was restored from a memory snapshot sealed
again with counters that its original had used. A view now first freezes whatever has expired. That alone left the
sessions' signal keys, whose counters also repeated. Three ways were considered:

| Option | Cost |
| --- | --- |
| End every session after a lapse | The whole audience handshakes after each pause of 2.5 s |
| A random part in each nonce | 8 bytes a signal, and a source of entropy in every channel |
| A counter of at least the session's age in milliseconds | 1 to 3 bytes a signal |

The third was built. It relies on the clock, which [was not enough](bug-snapshot-repeats-nonces.md), and relays
[did not accept the restored process](bug-restored-publisher-reaches-nobody.md).

## Activation waits for a relay

A generation used to activate when its predecessor expired, whether or not its update had left the publisher. On a slow
uplink every viewer then held frames without a key, and handshook again. Now the publisher pauses instead, and creates no
generation while two updates are unacknowledged. In a shortened mass-removal (5,000 of 10,000 viewers, 4 Mbit/s,
simulated) the 187 kB update activated 1.4 s after it was made, nobody handshook again, and no video froze.

## Every eviction freezes

Any new revocation used to freeze the keys. With a roster that trickles in old removals, that would rotate them for an hour.
Freezing only for subscribers who ever had keys needs a record of everyone who has left. Instead, the end of any session
freezes, and a revocation without a session does nothing: whoever left holds only keys that were frozen before the
publisher's view passed the removal.

## Crashed devices

A crashed viewer sends no goodbye, so three crashes evicted a ticket's one live device. Evicting the least recently heard
session would not help, because a playing viewer is silent. A fourth session now makes the publisher probe the others. One
that stays silent for 500 ms ends without a notice, so a live but slow device only repeats its handshake.

## Challenges during an outage

Six unanswered challenges meant a lost session, so a 12 s outage of the publisher made viewers that had changed relays
handshake again. They now count only while bundles arrive.
