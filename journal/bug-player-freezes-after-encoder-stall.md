# The web player froze for 20 s after an encoder caught up

A model tester of the player stopped `ffmpeg -re` for 12 s at 60 pictures a second. Afterwards every frame arrived, but the page drew
no picture for 19.7 s.

The playout delay rose by the stall, and stayed for 20 s. The queue holds 600 pictures, so it was emptied each time before any was due.
A full queue of either track now starts a new timeline, as at a join, and the video keeps the pictures since its last keyframe.

Cost: the page skips the backlog at once, with its sound, instead of 20 s later. So it still does not play every frame of a long stall,
which a live player cannot do without staying behind. The test is in `player/tests/playback.test.js`.

Still open: a model tester of the fix found that with intra refresh or open GOPs the new decoder rejects the kept keyframe. After 4 of 6 stalls with intra refresh, the page briefly
called the video unsupported, and it froze for up to 2.6 s. Keeping the decoder was tried and undone: it still failed after 2 of 3 stalls. That file has an expected failure.
