# A source's length-prefixed video started without a keyframe

**Found by** a model tester of [the caller's discard](bug-dial-sends-ringing-backlog.md), which caused it.

**How it showed.** After 4.5 s of ringing, the reporter's output began with 45 delta frames whose keyframe was dropped.

**Cause.** Only MPEG-TS pictures were skipped after a drop.

**Fix.** After a caller has discarded a length-prefixed keyframe, it skips and counts video up to the next one. Skipping after any discarded picture was rejected: video that marks no keyframes would never resume.

**Cost.** Video starts up to one keyframe interval later.

**Test.** `paced_video_resumes_at_a_keyframe_unless_it_marks_none`.
