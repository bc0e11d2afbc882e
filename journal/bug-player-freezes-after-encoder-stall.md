# The web player froze for 20 s after an encoder caught up

A model tester of the player stopped `ffmpeg -re` for 12 s at 60 pictures a second. Afterwards every frame arrived, but the page drew
no picture for 19.7 s.

The playout delay rose by the stall, and stayed for 20 s. The queue holds 600 pictures, so it was emptied each time before any was due.
A full queue of either track now starts a new timeline, as at a join, and the video keeps the pictures since its last keyframe.

Cost: the page skips the backlog at once, with its sound, instead of 20 s later. So it still does not play every frame of a long stall,
which a live player cannot do without staying behind. The test is in `player/tests/playback.test.js`.

## Keyframes that are no IDR picture

A model tester of the fix found that with intra refresh or open GOPs the new decoder rejects the kept keyframe. After 4 of 6 stalls with intra refresh, the page briefly
called the video unsupported, and it froze for up to 2.6 s. Keeping the decoder was tried and undone: it still failed after 2 of 3 stalls.

Such a keyframe is decodable alone only if the worker has [repaired](bug-chromium-rejects-recovery-points.md) it, and the page could not tell which it had. After the error,
further unrepaired keyframes that were already on their way failed the next decoder too. The worker now marks the keyframe that answers a request. The page skips only to that or to
an IDR picture, and otherwise asks for one.

Cost: with such a stream, a skip holds the picture until the next keyframe, as a join does. Decoding the whole backlog instead was not built: its duration grows with the stall.

A model that tested this found that a stall of the page itself then froze the picture for as long again. The page asked for a keyframe at the live edge, while its timeline went on to play the backlog.
It now asks only if the queue itself is 5 s long, and the timeline then skips along until that keyframe. The first rule alone still froze after two stalls in a row.

`playback.test.js` checks every start of the decoder, with delayed requests. It replaces an expected failure that required the decoder to be kept. `states.test.js` stops an encoder twice
for 8 s in Chromium, where both formats had a decoder error before.
