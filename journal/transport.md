# Transport: links, repair and congestion control

## Problem

QUIC relays delivered 8-17% of video frames on time at 15% loss, because they read loss as congestion, and they spend
about 4 ms of CPU per viewer-second. We needed 20% loss at under 1.5x the media bytes, and a tenth of that CPU.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who shares a block | (a) The publisher cuts fixed blocks; (b) "lanes" of viewers with a common phase; (c) each link numbers its own blocks, and links at the same cache position get the same immutable block | (c). With (a), a viewer's interval adds to the block's. With fixed-size symbols, padding each 40 ms bundle would cost about 8% (computed), of a 20% budget above the ideal 1.25x. (c) has no padding, and joiners, thin links and calls are the same code |
| Control messages | A separate ARQ, or the media flow without a deadline | The same flow. One mechanism; a one-symbol block's redundancy is simply copies |
| Link handshake | XK with the ticket key, or NK and a signature over the handshake hash | NK. It has two messages, so there is no third to retransmit, and the ticket is still sent only under forward-secret keys. It costs one more signature check per join |
| Links between relays | One per pair, or one per stream | One per stream. Every link has the same three flows, and no stream blocks another |
| Threads | A shared cache, or workers that subscribe to each other | Workers share nothing. It costs one loopback copy of a stream per worker, and there is no cross-thread code in the relay |
| Failover | Separate logic for viewers, relays, publishers and calls | One `Selector` with three policies |

The comparisons of repair schemes, coding libraries and send paths have their own entries.

## Congestion control: what failed

All figures are from `crates/transport/tests/link/media.rs`, on virtual time.

1. **Packet trains alone.** The guess was that every batch is a train, so no other signal is needed. When a link fell to
   200 kbit/s, nothing at all was delivered for 30 s, and the estimate stayed at 5.8 MB/s. A full queue admits one packet of
   each burst, so there were no trains, and frequent repair requests cut the rest into pieces. Fix: trains survive reports,
   and a period with a queue and over 40% loss sets the rate to what was delivered.
2. **Blocks expired from their first send.** Unsent blocks never expired, and 130 KB of stale video stood before the audio.
   They now expire from the time they were queued.
3. **A fixed 14 ms end-of-burst timer.** At 100 kbit/s packets are 96 ms apart, so the receiver requested symbols that
   were still in the queue. Audio p99 was 903 ms. A smaller probe, the first guess, made it 1,261 ms. Scaling the timer
   with the measured packet spacing gave 469 ms.
4. **Redundancy on a thin link.** A one-symbol block can only be sent whole, so 10% loss meant two or three copies. On
   128 kbit/s links the wire ratio was 4.07 and p99 1,508 ms. With less redundancy when headroom is below 2.5x: 2.61 and 859 ms.
5. **A ceiling of 12 MB/s.** A train is at most 128 KB and is allowed 10 ms of jitter. A publisher needed 2.4-2.9 s to fetch
   1,000,000 removals. The rate now doubles when a period delivers most of it without a queue.

## Stalls that random fault schedules found

27 of the first 464 schedules failed. A live relay that dropped one control message (Welcome, Announce, Subscribe or
Bridged) stalled its client for good, because a responsive link was never made anew. Each role now has a timeout for
"answers, but is useless".
