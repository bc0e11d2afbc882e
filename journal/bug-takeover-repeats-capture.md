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

## A pipe's backlog

A model that tested the fix gave two `publish --input - --input-mode live` the same frames. Viewers got the successor's whole start twice. With `udp://`, and for a standby, nothing was repeated.

**Cause.** The command sent what had waited in its pipe, because a restarted encoder's backlog has its only keyframe. The roster cannot tell the two cases apart: it shows a crashed predecessor as live for a second.

**Fix.** The relay can. Before its subscription it states the age of the predecessor's newest frame (`PredecessorFrame`). If that is from after the successor's start, the successor drops its input up to that time.
Meanwhile it reads the pipe ahead for up to 3 s, so that the backlog does not form in the encoder, where it could not be dropped.

| Round trip of the successor | Frames twice: before | After | Frames that neither sent: after | After a crash and an immediate restart |
| --- | --- | --- | --- | --- |
| Loopback | 1 to 2 | 0, and once 3 | 0 to 3 | Nothing is dropped |
| 40 ms | 6 to 9 | 0 | 1 to 3 | The same |
| 400 ms | 57 to 62 | 0 | 12 to 27 | The same |

These are real processes on busy CPUs with 50 frames a second: three takeovers before, and twelve after, half of them with 2 Mbit/s.

**Cost.** The predecessor stops when the roster tells it, about a round trip of the successor before that is live, and nobody sends that time. The video of a running encoder resumes at the next keyframe. Both are as with `udp://` or a standby.
A relay of 0.4.0 states nothing, so the backlog is then sent as before.

**Three regressions.** A model that tested the first version replaced test data with a new encoder, and had no picture for x264's default 10 s. Video whose first picture is a keyframe is now sent, because a running
encoder's stream is joined between two (`publisher_that_replaces_a_live_one_sends_only_the_waiting_video_of_a_new_encoder`). The dropped frames also bypassed the captions' clock, so all cues of a file were
late by their duration (`cues_of_a_file_count_from_input_that_was_left_to_the_previous_publisher`). And all input up to `live` was dropped, also if the predecessor had stopped just after the successor's start
(`publisher_sends_the_waiting_input_from_after_the_end_of_a_live_predecessor`).

**Options that lost.** A relay's greeting shows a crashed predecessor as live for 0.3 s, which would cost a quick restart its keyframe. A viewer could drop frames that equal recent ones, but
two encoders give different bytes, and a recording that is sent again would lose its start.

**Tests.** `publisher_that_replaces_a_live_one_repeats_nothing_of_their_shared_pipe`, `publisher_that_replaces_a_crashed_one_sends_what_waits_in_its_pipe`
and `read_ahead_unblocks_the_producer_and_keeps_the_order`.

## Open: what the command cannot date

- What the encoder still holds at `live` looks like new input. So does what it wrote before the process was running, if the predecessor sent nothing after that: the 3 frames above.
  Frames carry no common capture time. `publisher_that_replaces_a_live_one_repeats_nothing_that_its_encoder_still_held` is expected to fail.
- A shared stream that is joined exactly at a keyframe looks like a new encoder's, so its waiting video is repeated.
- A pipe without `--input-mode` may carry a file, whose start must not be lost, so its backlog is sent.
