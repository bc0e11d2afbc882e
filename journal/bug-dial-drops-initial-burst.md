# A recording that begins with a burst loses its start

[Declared input](declared-input.md) has since replaced this code, and closed what this entry leaves open.

**Found by** a model tester of [the caller's observation](bug-dial-sends-undecided-input.md), which caused it.

**How it showed.** A call rang for 2 s. After `connected`, the source ran `ffmpeg -re -ss 3.8 -i clip.mp4 -c copy`, which writes the part from the preceding keyframe at once.
191 of 346 audio frames arrived, with a warning and exit code 0. A greeting of 3 s before live audio was lost too.

**Cause.** A burst that reaches back to 1 s before the connection, and is followed by real time, counts as the backlog of a live encoder.

**Fix, of the exit code only.** If such an input ends before the call does, `call dial` exits with 3 and names the remedy: wait after `connected` for the burst's duration.

**Cost.** A live encoder that was still probing at the answer also gets exit code 3 if it ends before the call does.

**Open.** The start is still dropped. An encoder that finishes probing just after `connected` writes the same bytes at the same times, so no rule on the input separates the two.
A reported loss of a recording was preferred to the disclosure of a microphone.

| Rejected without being built | Reason |
| --- | --- |
| Undo the drop | An answer during ffmpeg's probe would again receive up to 5 s from before it |
| Keep a burst that comes soon after `connected`, or is shorter than 5 s | A probe can end at that time, and its duration is an option |
| Keep a burst that reaches back before the command's start | An encoder behind a named pipe can be older than the command, and it would help only after a short wait |
| Defer `connected` until the first frame | A producer that waits for `connected` would never start |

**Tests.** `input_that_ends_is_a_failure_if_frames_that_followed_the_connection_were_discarded`. `recording_that_begins_with_a_long_burst_is_sent_whole` is expected to fail.
