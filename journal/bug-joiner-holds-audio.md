# A joiner on a narrow link held its audio for too long

**Found by** `audio_fallback_passes`, in which one join took 3,072 ms after other changes of timing.

**Cause.** A joiner holds bundles without video for its first 2 s, because another relay may still send a keyframe. Only the next bundle released them, or a timer of 1.5 s from their arrival. On a link of 160 kbit/s with 15% loss, that bundle came a second late.

If the other relay's keyframe arrived after that release, it was useless (I6). The viewer still took it for the end of its join, and left its relay for it.

**Fix.** The held bundles are released when the 2 s end, and the first accepted frame ends the wait for a keyframe.

**Tests.** `joiner_on_a_narrow_link_plays_audio_as_soon_as_its_wait_for_a_keyframe_ends`: the slowest join of 20 seeds fell from 2,874 to 2,000 ms. Seed 29 of `audio_fallback_passes` shows the needless failover.
