# A restarted viewer changed its rendition without a keyframe or a gap

**Found by** a model tester of the SDK.

**How it showed.** With three renditions and `last_position`, 5 of 8 restarts continued with delta frames of the lowest rendition after those of another, without a `Gap`.

**Cause.** A position states no rendition. The new run starts at the lowest one's cached keyframe, drops that as a duplicate, and accepted the pictures after it.
For the same reason it could accept a second rendition of the earlier run's last picture, which the test showed.

**Fix.** If the first picture after a position is no keyframe, a `Gap` of 0 frames precedes it. The position also
excludes the other renditions of its picture.

**Failed attempt.** The first fix applied only with several renditions. A model tester of the media connectors then restarted a viewer that was `audio-only`, and
got 140 to 149 delta frames without their keyframe or a gap. A position does not state that either.

**Cost.** A viewer that could have continued gets that `Gap` too, and may wait for a keyframe that it would not need. Avoiding that takes a new stored format for positions.

**Tests.** `viewer_that_restarts_after_audio_only_reports_a_gap_before_its_first_delta_frame` and
`restarted_viewer_repeats_no_picture_and_reports_a_gap_before_an_unknown_rendition`.
