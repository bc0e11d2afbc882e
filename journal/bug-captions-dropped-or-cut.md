# Captions were dropped, cut or shown twice

Models that tested the native commands, read public bug reports and used the studio found these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A file's cues stopped when the audio ended, and those between silent slides were dropped | The clock ignored video once it had seen audio, advanced only at frames, and skipped expired cues | It follows the video after 1 s without audio, and runs on between pictures. A cue that the input steps over is still sent |
| A line with one space ended a cue | Lines were trimmed first | Only an empty line does. A file whose blank lines all have spaces still reads as before |
| "won by < 1%" arrived as "won by" | The standard's parser takes the rest for a tag | A `<` that starts no valid tag, and no element with an end tag, stays text |
| Ruby was joined to its base | All text tokens were concatenated | It follows in parentheses |
| A burst from a pipe lost the cues beyond 64 | The publisher's queue refused them | The pipe waits |
| A long cue was shown again after 32 others | Its ID left the viewer's list while it was still repeated | Each repeat refreshes it |
| A caption that expired in an outage counted as sent | Nothing reported its fate | `CaptionSent` follows a relay's receipt for a frame with it, and `CaptionExpired` otherwise |

The clock does not run on while an input with audio is silent. That is a stall, and its cues would be sent early and lost.

**The parser.** `fasrt` stays, since none of these faults was in it. The cues were compared with Chromium's for the parsing tests of web-platform-tests, as `w3c/webvtt.js` has them: 37 files and 77 cue texts.
Of those 114, 74 gave the same times and texts. 12 have a malformed block, which is refused with its line where a browser skips it. 19 keep a stray `<`, and 9 have the parentheses of ruby.
Speakers' names in `<v>` stay markup, as in browsers.

Tests: those of `web_vtt.rs`, `cue_text.rs` and `input_clock.rs`, `every_cue_of_consecutive_writers_and_of_a_burst_arrives`, `cue_between_two_slides_arrives`,
`long_caption_arrives_once_beside_many_short_ones` and `caption_counts_as_sent_only_if_a_relay_confirms_it`.
