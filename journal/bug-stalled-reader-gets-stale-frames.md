# A stalled reader of `--output -` got frames older than P4's window

It was a known issue. Frames were checked for their age only on arrival, and then waited in the SDK's queue, the writer's thread and the pipe, which alone holds 16 s of audio.

**Fix.** Each `ReceivedFrame` states its `expiry`, from the anchor that accepted it. Bytes in a pipe cannot be withdrawn, so the sink checks every 50 ms whether the reader has taken
the earlier output (`FIONREAD`), holds live audio and video back if not, and drops what expires meanwhile. That precedes the multiplexer, so MPEG-TS stays decodable. A call then requests a keyframe.
The first version counted those frames as received and unwritten, so the `gap` events no longer added up to the frames that a reader lacked. Each is now a gap.

A model that tested this fix lost frames of 4.5 s in a broadcast, also with plain ffplay. The expiry included the margin for clock rates, which reaches 6.5 s before a challenge. It now assumes equal rates
(`expiry_does_not_shrink_as_the_bound_loosens`).

Expiry was once rejected because a slow disk would lose parts of a recording. So a regular file takes frames of any age, and data and reliable frames never expire.

| Option | Why it lost |
| --- | --- |
| Reading stale bytes back through `/proc/self/fd/1` | It needs Linux and the pipe's owner, and would take the bytes of a second writer |
| Limiting the span of media in the pipe | A reader that polls once a second would lose most frames |

**What remains.** The reader later gets what the pipe took in the first 0.1 s of the stall, and the frames that were fresh when the command was stopped. A socket's unread bytes are unknown, so its buffer fills first.

Test: `live_audio_expires_while_the_reader_stalls_and_data_waits`. The expected failure `reader_that_stalls_beyond_the_window_gets_no_audio_from_before` shows what remains.
