# An outage across a restart of the publisher was not counted

**Found by** a model tester of the media connectors.

**How it showed.** A recorder was offline for 5 s, while one `publish` ended cleanly and the next began. It reported 0 missing frames, and lacked 255 to 267 of 720.

**Cause.** A relay discarded the final bundle with its incarnation, so the viewer never learned the last frame counts.

**Fix.** A relay sends that bundle to its viewers when it replaces the incarnation, and keeps it for those that still subscribe to the old one. The viewer only records its
counts, because frames of that incarnation may still be on their way, and reports the gap before the next incarnation's first frame. No attempt failed.

**Cost.** One short message for each viewer at such a restart.

**Limit.** The count stays a lower bound if the viewer returns to a relay that has not carried the stream since that end, or misses a whole broadcast.

**Test.** `frames_before_an_end_are_counted_after_an_outage_that_spans_the_next_start`.
