# With renditions, a restarted viewer's gap has 0 frames

A model tester of the SDK stopped `watch` for 5 s of a broadcast with two renditions. It reported a gap of 0 frames, although about 400 were missing. 0.2.0 does the same.

A `Position` has one counter over all layers. The difference of two therefore includes renditions that were never meant to arrive, and `record_position` reports 0 instead.

**Open, with no fix tried.** Dividing by the number of renditions gives no bound, since their frame rates can differ. The exact count needs each layer's frame count in
`Position`, which programs construct and store.

Expected to fail: `restarted_viewer_reports_skipped_pictures_of_two_renditions`. Its control has one rendition.
