# A source sent input from before the call if its pace was not yet known

[Declared input](declared-input.md) has since replaced this code, and closed what this entry leaves open.

**Found by** the model that fixed [bug-dial-misjudges-live-input](bug-dial-misjudges-live-input.md), which left it open.

**How it showed.** `ffmpeg -i udp://... | call dial --input -` probes for 5 s and then writes those 5 s. With an answer after 3.2 or 5.8 s, the reporter's
audio began at 0.1 s. Length-prefixed frames that paused shortly before the answer were sent whole too.

**Cause.** The caller decided at the connection, and took everything that had not yet proved to be live for a file. An encoder that had written nothing by then was never judged.

**Fix.** After a wait of 1 s or more, audio and video must prove to be a file: the pipe ends, fills 16 MiB, is idle for 2 s, or after 8 s has more media than the
command's run time. Until then `connected` is deferred. MPEG-TS that starts after the connection is held while it gains on the clock, and judged in the same way if its
timestamps reach back 1 s before the connection. Length-prefixed frames are judged between their pauses. With answers after 1.6, 3.1 and 5.8 s, the audio now begins at 7.1, 6.4 and 6.8 s.

| Rejected without being built | Reason |
| --- | --- |
| A flag for live input | Existing pipelines would lack it, and a `udp://` input already has that effect |
| Drop every pipe that is still open | A program that writes a recording and keeps the pipe open to hear the answer would lose it |
| Keep the part of a backlog that follows the answer | The reporter's player would stay up to 5 s behind for the whole call |
| Exit with 3 after this drop | The documented camera pipeline would fail whenever the call rings. The changelog's "any loss" was corrected instead |

**Cost.** A probing encoder also loses what it captured between the answer and 1 s after it has caught up: 5.5 s in the first run above. A transcoder below real time loses
its start with a warning, and one above it waits for up to 8 s. MPEG-TS that starts after a call has rung waits for 0.3 s once.

**Open.**

- One or two bursts, or length-prefixed frames for less than 1 s at a time, that are followed by 2 s of silence are sent whole. A recording in an open pipe has the same arrival times,
  so no rule separates them. `single_burst_of_a_live_input_is_discarded` is expected to fail.
- Less than 1 s from before the answer can still be sent, as can a length-prefixed backlog that is first written after it, which has no capture times.
- [The encoder's own delay](bug-call-sends-encoder-delay.md) is sent in addition, and [a recording that begins with a burst](bug-dial-drops-initial-burst.md) loses its start.

**Tests.** `crates/cli/src/media/source/tests.rs` and `live_input_that_stalls_just_before_the_call_is_paced`.
