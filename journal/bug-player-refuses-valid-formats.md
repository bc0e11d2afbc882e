# The web player refused H.264 of level 1b, and called valid AAC invalid

A model tester of the player found both.

- libx264 chooses level 1b for 160 × 90 at 64 kbit/s, and states it as `level_idc` 9. Chromium refuses the codec string `avc1.640009`.
  The string now states level 1.1, which includes 1b. This has no cost.
- ffmpeg states the layout 5.1(side) in a program config element, with channel configuration 0. The page called that an invalid header.

ffmpeg writes the element only into the first packet, so no joiner could decode that AAC, with the player or with `watch`. The publisher now repeats it in every packet, at 6 to 10 bytes each,
and the page reads the number of channels from it. Chromium 156 and Firefox 153 decode five such layouts. A frame with a checksum or several blocks stays as it is.

That trial showed a second fault. Web Audio mixes down only 1, 2, 4 and 6 channels, and of any other number it plays the first two. So 5.0, 6.1 and 7.1 lost their center channel, which has the speech.
The page now adds the further channels to both sides.

The tests are in `crates/web/src/media.rs`, `aac_with_a_custom_channel_layout_decodes_from_any_packet`, and "a joiner hears the center channel of every AAC layout" in `player/tests/states.test.js`.
