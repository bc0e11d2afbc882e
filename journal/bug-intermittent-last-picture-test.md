# A test failed whenever its clip ended at the end of a packet

A model tester of the media tools saw `joiner_gets_no_decoder_error_from_an_encoder_with_default_datagrams` fail once. libx264's threads make its clip differ between runs, and
about 1 in 60 ends with a picture that fills its last packet. A UDP input [holds and counts](bug-mpeg-ts-streams-dropped.md) such a picture, since it may be truncated.

The test now removes such pictures from the end of its clip, with the same assertions. `picture_that_waits_for_more_input_is_counted_when_discarded` covers the other case.
This cause is inferred: the tester reproduced the missing picture with the test's encoder settings.
