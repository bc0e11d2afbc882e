# The web player refused H.264 of level 1b, and called valid AAC invalid

A model tester of the player found both.

- libx264 chooses level 1b for 160 × 90 at 64 kbit/s, and states it as `level_idc` 9. Chromium refuses the codec string `avc1.640009`.
  The string now states level 1.1, which includes 1b. This has no cost.
- ffmpeg states the layout 5.1(side) in a program config element, with channel configuration 0. The page called that an invalid header.
  It now names the custom layout.

Still open: that AAC does not play. ffmpeg writes the element only into the first packet, so a joiner never receives it, and the publisher
would have to repeat it. `-ac 2` or `-af aformat=channel_layouts=5.1` avoids it. The test and the expected failure are in `crates/web/src/media.rs`.
