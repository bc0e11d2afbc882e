# Video that was never sent made audio late

**Found by** a model tester of the media commands.

**How it showed.** The default `call dial` on a loss-free uplink of 256 kbit/s delivered 650 to 1,010 of 1,500 audio frames, and `publish` 1,100 to 1,300.

**Cause.** The backlog counted the open bundle five times, including video that the feed leaves out. One picture then made the next audio frame wait until it was late.

**Fix.** While the link gets only the base layer, the open bundle's video does not count. A stream of video alone still waits. No attempt failed, and it costs nothing.
At 150, 256 and 384 kbit/s (one run each), a call then delivered at least 1,496 frames. `publish` delivered 1,492 or more at the first two rates, and 1,394 at 384 kbit/s.

**Test.** `video_that_a_narrow_link_omits_does_not_block_the_audio`.
