# A takeover repeated captions, and the end dropped one

**Found by** a model that checked a record of real commands.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a standby with the same captions took over, `watch` printed up to four cues twice | A standby holds the cues that are still shown, and a viewer told repeats only by incarnation and ID | A successor's cue is a repeat if the same text with the same start is still shown, or ended within 1.5 s (0.5 s after a broadcast's end) | `successor_repeats_no_caption_that_is_still_shown` |
| A piped cue that followed the last frame by under 0.5 s was lost, with exit code 0 and no warning | It waited for the next audio frame, or for a frame of its own after 0.5 s | The end of a broadcast first seals the waiting text. In a pause, its captions expire with a warning | `captions_after_the_last_frame_arrive_or_expire_at_the_end` |
| The same, if its writer had just closed the pipe | The cue stays open for 0.25 s, in case another writer continues it | The end of the input waits for that, for at most 1 s | `cue_whose_writer_ends_with_the_input_arrives` |

The first version made a standby drop its ended cues. A model that tested it lost the short cues between the predecessor's death and the takeover, so that was undone. A viewer also remembered 32 cues where a standby holds 64
(`successor_repeats_none_of_a_full_queue_of_captions`). Another model lost a new cue without a start time, because it had the text of one that the standby no longer held. For such cues the 1.5 s are now
the standby's 1 s (`successor_may_send_a_new_undated_cue_with_the_text_of_an_ended_one`), so one that ends just then can be printed twice.
The standby must go on sending those cues, for joiners and because its predecessor may have died before them. The player still takes the repeats, since it clears its captions at each new incarnation.
