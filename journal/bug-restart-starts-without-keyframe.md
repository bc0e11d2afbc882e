# A viewer that restarted without a position got delta frames and no gap

A model tester of the SDK restarted viewers without `last_position`. All 12 began with 2 to 55 delta frames, and no `Gap` told the program to wait for a keyframe.

The [fix for repeated frames](bug-restarted-viewer-repeats-frames.md) caused it: the grant's `first_timestamp_ms` excludes the cached keyframe, but only a position
marked the reference as missing. Both now do, so the first picture is a keyframe or follows a `Gap`. It costs nothing.

Test: `viewer_that_skips_the_keyframe_of_an_earlier_run_reports_a_gap`.
