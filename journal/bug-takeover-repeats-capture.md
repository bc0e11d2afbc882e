# A takeover repeated a tenth of a second

**Found by** random schedules with standbys. The checker reported `duplicate_accepted`, which violates P4, on 2 of 300 seeds from 3000009200000.

**Cause.** A publisher that replaced a live one sealed as soon as the roster had confirmed its number. The relays forward the predecessor's frames until its successor's header reaches them, and then take the successor's from its first one.
In seed 3000009200088 both publishers were live from 10.460 to 10.566 s with the same input, and viewers got that moment from each.

**Fix.** An incarnation seals nothing until a relay has subscribed to it. That relay has then stopped forwarding the predecessor, so what it took from there was sealed earlier.

| Seeds with `duplicate_accepted` | Before | After |
| --- | --- | --- |
| That schedule, seeds 1 to 150 | 80 | 0 |
| The schedule of 3000009200145, seeds 1 to 150 | 1 | 0 |
| Random schedules from 3000009200000 | 2 of 300 | 0 of 400 |

**Cost.** A live input loses one more round trip to the ingest relay at each start: 125 ms at a round trip of 120 ms. A file waits. Viewers resumed as early as before (p50 314 ms in both, one seed), because no frame left before the subscription anyway.

The first version reported `paused` for that round trip, which `standby_fails_only_for_the_input_that_it_drops_after_its_takeover` showed.
The new timing also failed `first_bitrate_fits_the_uplink` with 1,005 kbit/s of 1,000: a full link's first `Bitrate` had no headroom. It now has the same 20% as later ones.

**What no fix can give.** The product does not see that two inputs are the same. If one host's encoder lags behind the other's, a takeover repeats or skips that lag. So it can, by my reading, for a viewer whose relay and old publisher
are cut off together, until that publisher's view expires. Partitions of the old publisher from the roster, with and without one from the best relay, showed no repeat in 160 runs.

**Options that lost.** The successor could wait until its predecessor's view must have expired, which adds 2 s to every restart. A viewer could drop the successor's frames that may be older than its last one. Its clock proof is only
as exact as a round trip, so that would drop the first keyframe of an ordinary restart.

**Test.** `takeover_from_a_live_publisher_repeats_no_capture`. Six of its 12 seeds fail without the fix.

## Open: a pipe's backlog

A model that tested the fix gave two `publish --input - --input-mode live` the same frames. Viewers got the successor's whole start twice: 0.4 s at a round trip of 40 ms, and 1.3 s at 400 ms. With `udp://`, and for a standby, nothing was repeated.

The command sends what waits in its pipe at its start. Dropping that when it replaces a publisher would be no fix: the roster shows a crashed predecessor as live for a second, and a restarted encoder's backlog has its only keyframe,
so each restart would freeze the video until the next. And an encoder's own delay would still be repeated. `publisher_that_replaces_a_live_one_repeats_nothing_of_their_shared_pipe` is expected to fail.
