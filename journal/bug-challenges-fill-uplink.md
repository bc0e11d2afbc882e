# Challenges and handshakes collapsed a narrow uplink

A model review of the cryptography predicted it, and a model that traced the availability bugs reproduced it. All figures are simulated,
with 16 kbit/s of audio, for which a publisher sends about 92 kbit/s in all.

## Playing viewers stopped

With 800 listeners on 108 kbit/s, 586 periods without a frame exceeded 3 s in the first minute.

**Cause.** Every viewer's challenge crossed the publisher's link about every 30 s. A late answer caused repeats, then a handshake, then a failover.

**Fix.** Relays hash viewers' nonces into a Merkle tree, and the publisher signs the root with its timestamp, as in Roughtime. That is at most two
proofs a second on an honest relay's link, for any audience. The bound on a frame's age is computed as before, and trusts no relay.
A longer timeout with a bounded queue had been tried earlier. It left the load linear in the audience, so it was not used.

**Cost.** While it signs proofs, a publisher cannot take 70 s of silence for a device's exit. A subscriber with a crashed session then starts at the next keyframe, however
old the crash is, unless it names that device. For that reason small audiences keep using challenges, after four ignored requests.

## An audience did not return after a restart

**Cause.** The least queues (64 hellos for each link, 4,096 at the publisher, 8 kB of replies) held more than a viewer waits. The signed admission delay stayed 0 below
16 confirmations a second. So viewers changed relays, and nearly every reply went to a closed link.

Each row adds to the one above. The first column of results is seed 1.

| State | 500 viewers, 150 kbit/s | 200 viewers, 108 kbit/s |
| --- | --- | --- |
| Before | 67 back after 61 s | |
| Clock proofs | At most 72 after 61 s | |
| Queues and the crowd's period follow the rate | 338 after 61 s | |
| A relay discards an admitted viewer's repeated hello | All after 83 s | 137 after 141 s |
| Bundles of 160 ms during a crowd | 356 after 61 s | 88 to 200 after 71 s, 3 seeds |
| Paced admissions, and 4 initial credits at the publisher | 467 after 61 s | About 143 after 71 s, 3 seeds |
| The least window between relays after a long wait | All after 70 s | All after 95 to 103 s, 3 seeds |

Viewers also keep eight hellos after a reported queue; that was not measured alone. With 500 viewers on 300 kbit/s and 5% loss, the long bundles took the
return from 24 s to 8.6 s, and the last two rows cost 2.8 s.

**What remains.** Such a return takes far longer than 3 s, and several times what its bytes need. The publisher's links each take the whole uplink for their own, and count the
resulting loss as the path's. On 108 kbit/s the media was up to 5 s late meanwhile, and admitted viewers had gaps. The run with 452,000 listeners was not repeated.

**Tests.** `testbed/tests/narrow_uplink.rs` and `e2ee/tests/protocol/clock_proofs.rs`.
