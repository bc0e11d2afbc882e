# A joiner got no key for the current slide

**Found by** a model tester of the broadcast core. With a keyframe every 8.8 s and no other video, a viewer that joined 5.2 s after a slide had no picture for 3.6 s.

**Cause.** Relays start a joiner at a keyframe of up to 9 s, but the publisher granted that keyframe's epoch only within 5 s of the last video frame.

**Fix.** The grant depends only on the keyframe's age, as the protocol's table already said.

**Test.** `joiner_of_a_slide_show_starts_at_the_current_slide`.

**Cost.** For 5 s longer after the video stops, a joiner can read back to the last keyframe. The bound of 10 s is the same.
