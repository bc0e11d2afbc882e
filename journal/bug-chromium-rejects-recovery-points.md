# Chromium could not start H.264 at most keyframes that are no IDR picture

**Found by** model testers of the player and the gateway. [A first fix](bug-player-discards-media.md) covered only intra refresh without B-frames.

**How it showed.** With open GOPs, 5 of 7 joins took 3.7 to over 9 s. Intra refresh with B-frames gave no picture.

**Cause.** Chromium closes its decoder at any error of FFmpeg's. With a B-pyramid, the slices after such a keyframe release reference frames from before it,
which a joiner's decoder never had. A recovery point whose `frame_num` is small also leaves no gap, for which the decoder would invent its references.

**Fix.** For the player, `ReferenceRepairer` turns an intra keyframe at which decoding resumes into an IDR picture, and gives a recovery point a gap that fills all
references. It then follows the decoder's references, and removes the operations that name a missing one. After a decoder error the page asks for that at the next keyframe.

Starts that Chromium 156 decoded without an error, from each keyframe of libx264's output:

| Stream | Before | After, as a join and after a loss |
| --- | --- | --- |
| Open GOPs, presets `medium` and `veryfast` | 7 of 46 | 80 of 80 |
| Intra refresh with B-frames | 1 of 23 | 40 of 40 |
| Intra refresh without B-frames | 22 of 23 | 40 of 40 |

**Failed attempts.** A model of the standard's references was not enough. FFmpeg also releases old invented frames by itself, and starts a gap after the
previous picture even if that is no reference, which failed 3 of 20 resumptions.

A model tester of this fix then stalled the page for 2.5 s. It skipped to a keyframe that nobody had repaired, and the decoder failed in 10 of 12 joins. The page now
catches up by decoding, and skips to such a keyframe only from 5 s behind. A decoder that has produced pictures no longer counts as a failed start.

**Cost.** The player's worker copies each picture until the next IDR picture. Field pictures, long-term references and order count type 1 are not repaired,
and a rewritten CAVLC slice with PCM macroblocks fails to decode; the player then tries the next keyframe. Hardware decoders were not tested. The output of `watch` is unchanged.

**Tests.** The two `strict_decoder_starts_at_each_*` tests compare the decoded pictures with the source's. `states.test.js` has joins, stalls and a decoder error in Chromium.
