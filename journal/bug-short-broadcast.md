# A short broadcast ended before its waiting viewers were admitted

**Found by** a model tester of the media connectors.

**How it showed.** `publish --input -` sent a file of 50 frames and exited with 0. A waiting viewer with a round trip of 100 ms got none, and reported the end with 0 missing frames.

**Cause.** The command exited once a relay had confirmed the frames, which is sooner than a viewer's handshake with the publisher.

**Fix.** After the end of its input, `publish` stays until it has been live for 3 s, the bound of a join. No attempt failed.

**Cost.** A short input takes up to 3 s longer.

**Limits.** Without a keyframe, a viewer starts at the newest bundle when its subscription arrives, and counts nothing before its first frame. A program that uses
the SDK decides itself when to close its publisher.

**Test.** `waiting_viewer_gets_an_input_that_ends_before_its_handshake`.
