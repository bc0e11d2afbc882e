# A change of rendition lost its keyframe

Found by the model testers of media and of broadcasts, with the unchanged commands.

## How it showed, and why

| Symptom | Cause |
| --- | --- |
| With the ffmpeg command of docs/media.md and no loss, 5 of 12 viewers lost the keyframe at which they stepped up, and froze for 2 s | A viewer identified a picture by its sealing time. ffmpeg writes in bursts, so the keyframe looked like a second rendition of the preceding picture |
| With renditions of 8, 14 and 20 Mbit/s, the step to the highest lost its keyframe in 3 of 3 runs | A bundle closes at 512 KiB, also inside a picture. The relay sent the old rendition from one bundle and switched at the next, whose keyframe did repeat the picture |
| After a failover from a slow relay, delta frames of rendition 1 followed pictures of rendition 3 | A trial asks for rendition 1 without a keyframe, to see whether the relay delivers video, and the viewer output those frames |

## Fix

- Three spare bits of a frame's authenticated flags count the earlier renditions of its picture. The counter minus that offset identifies the picture.
  Calls share the opener, so they had the first bug too.
- A bundle that ends inside a picture signs which renditions follow, and which of them are keyframes. A relay switches before the picture's
  first bundle or not at all. The gap counter uses the same list.
- A viewer drops delta frames of any rendition but that of its last picture (`frame_without_keyframe`), and reports them as a video gap at the next keyframe.

## Options that were not built

| Option | Why not |
| --- | --- |
| A picture number in each frame, or the presentation time | The first lengthens every frame. The second is optional, and relays cannot read it |
| One bundle for every picture | Seven renditions can have 7 MiB, and a bundle 2 MiB |
| Sealing the highest rendition first | The step down would then lose its keyframe |
| Accepting the second keyframe of a picture | The picture would be output twice |

## Cost

Computed: 2 bytes in a bundle that ends inside a picture, and none in any other. The meaning of the flags changes on the wire.

While a viewer changes relays, the new one may have switched at a picture that the old one has delivered. Video then resumes at the next
keyframe, with a reported gap: an accepted picture cannot be taken back.

## Tests

`crates/testbed/tests/snapshots/renditions.rs` moves a viewer up and down with bursts and with split pictures.
`crates/e2ee/tests/protocol/receiver.rs` covers copies from two relays and the gap counts. Its earlier test of repeated pictures expected a
delta frame without its keyframe, and was replaced.
