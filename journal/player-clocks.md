# A clock for each track of the web player

**Problem.** One timeline followed the latest frame of either track. Model testers offset the audio's timestamps: by −22 s the picture froze, and by an hour the sound
stopped, both under "Live". And since the viewer reports a pause after 1 s without a frame, "Paused" covered slides.

**Timelines.** Each track has its own, which restarts when that track's time jumps. The video follows the audio's while it is at most 4 s ahead, which its queue holds
at 120 pictures a second, and at most 12 s behind, which covers ffmpeg's interleaving limit of 10 s. With either offset, Chromium then drew 480 of 480 pictures and played 16 of 16 s.

| Option | Why not |
| --- | --- |
| Always play each track as it arrives | libx264's lookahead alone can put the video 1.4 s behind |
| Correct the timestamps in the publisher | It would alter recordings, and a file has no arrival times to judge by |
| Discard the video at a backward jump, as before | Within a GOP it would freeze until the next keyframe. The player shifts the timestamps instead, and keeps its decoder |

An offset within those limits is taken at its word, so one track is delayed by it.

**"Paused".** The viewer's state does not distinguish an idle publisher from an absent one, and a longer timeout there would delay the report for every stream.
So the page refines it: it is live while buffered media plays, or while video without sound is within twice its picture interval. After that, such video gets the badge "No new picture" until 10 s have passed.
The cost is that the page names a dead publisher of silent video after 10 s instead of 1 s. For 3 s after an outage it stays at "Reconnecting", since a relay answers before its frames arrive.

**A script that fails to load.** A browser does not request a failed module again, and a loader in a file of its own could fail too. So an inline script, which the content security
policy allows by its hash, reloads the page once the site answers.

The tests are `playback.test.js`, `page-state.test.js` and `states.test.js` in `player/tests`.
