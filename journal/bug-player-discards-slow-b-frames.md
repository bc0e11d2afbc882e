# The web player took slow B-frames for a restarted encoder

A model tester of the player sent a still image through libx264 at 1 picture a second. The page decoded 0 of 32 pictures and lost
13 to 39% of the audio. A capture with still periods of 1.2 s got 126 of 416.

`Playback` took a step back of the presentation time by over 1 s for a restart, and closed both decoders. A B-frame steps back by several
picture intervals. Pictures now carry their decoding time, which rises steadily. It decides restarts, pauses and the playout delay.

Cost: none measured. The test is in `player/tests/playback.test.js`.
