# A publisher that resumed sent each viewer up to 50 clock proofs

**Found by** a model that tested [the faster restart](restart-round-trips.md), before its release.

**How it showed.** After a pause or an outage of the same publisher, viewers on narrow links waited up to 2.8 s for media behind clock proofs.

**Cause.** During a stall, each of a relay's batches has the nonces of all its viewers. The publisher answered every batch of the last 5 s, and the relay passed each proof to the whole audience.

**Fix.** A relay remembers each link's newest nonce. The link gets the proof for that, and at most one for an older nonce, which is all that a restart's first proof may cover.

| The longest period without a frame in `sim`, ms; 200 listeners | Before the faster restart | With the fault | Fixed |
| --- | --- | --- | --- |
| A pause of 4 s, links of 150 kbit/s | 52 | 1,230 | 52 |
| A partition | 248 | 2,004 | 440 |
| A pause, at 20% loss | 348 | 2,666 | 608 |
| A pause of 6 s, 96 kbit/s | 1,088 | 2,830 | 1,218 |

So the two remaining proofs still cost a narrow link up to 0.3 s.

**Test.** `viewer_gets_two_proofs_when_a_publisher_answers_all_batches_of_its_pause`.
