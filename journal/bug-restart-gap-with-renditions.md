# With renditions, a restarted viewer's gap has 0 frames

A model tester of the SDK stopped `watch` for 5 s of a broadcast with two renditions. It reported a gap of 0 frames, although about 400 were missing. 0.2.0 does the same.

A `Position` had one counter over all layers. The difference of two therefore included renditions that were never meant to arrive, and `record_position` reported 0 instead.

**Fix.** A `Position` also has each layer's frame count, and the gap counter of the next run starts from them. The same case now reports 396 frames.
Comparisons ignore the counts, because a viewer without video can only estimate those of the renditions. Position files have version 2, and a
position of version 1 gets the old count.

**Rejected.** Dividing by the number of renditions gives no bound, since their frame rates can differ. A second value beside `Position` would have
kept its fields, but left every existing program with the wrong count.

**Cost.** `Position` grew from 48 to 120 bytes. `watch` treats a restart after more than 10 s as a new join, which has no gap.

**Tests.** `restarted_viewer_reports_skipped_pictures_of_two_renditions`, which requires the exact count, and `sample_of_each_version_opens`.
