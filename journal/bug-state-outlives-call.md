# The output format, gaps and the memory of an end crossed calls

**Found by** model testers of calls and of media.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an MPEG-TS call, 0 of the next caller's 20 data frames were written. `watch` wrote an MPEG-TS broadcast as frames after an earlier synthetic one | The process's first frame fixed the format | Each incarnation's first frame does | `output_has_the_format_of_each_call` |
| Two calls lost 1,315 and 483 frames at a slow reader, and reported 0 and 1,798 | The event queue had one gap, placed before the next frame | A gap is attached to the next frame or the end of its call or broadcast | `evicted_frames_are_reported_before_the_end_of_their_stream` |
| A replaced source connected again by itself, instead of exiting 3 | Only the last ended call was remembered, for 15 s | The tokens and reasons of the last 4,096 are | `replaced_caller_learns_of_its_end_after_later_calls` |

No attempt failed. **Cost:** up to 70 kB in a listener (computed). A program that parses standard output across calls and needs one
format must pass `--output-format`.
