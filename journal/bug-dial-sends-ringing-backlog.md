# A source sent what was captured while the call rang

**Found by** a model tester of calls.

**How it showed.** With the documented `ffmpeg | call dial --input -` and 12 s of ringing, the reporter got 11 s of audio from before the answer, and ffplay stayed 7.2 s behind.

**Cause.** A caller blocked any standard input until the call connected, and then sealed the backlog as fresh. A blocked pipe looks the same for a microphone and for a file.

**Fix.** Until the first `connected`, the caller reads a pipe up to 16 MiB ahead and records arrival times. At the connection, or when the queue is full, it drops audio and video
that arrived in real time, and counts them as late. Data frames, regular files and unpaced pipes wait. After a start that took 1 s or more, as with a passphrase prompt, it first observes the pipe for 2 s.
The tester's script now shows no early packet and a delay of 0.2 s.

| Rejected without being built | Reason |
| --- | --- |
| The listener's unconditional discard | `cat FILE \| call dial` would lose its start |
| A flag for live input | Existing pipelines would still disclose the audio |
| Decide in the first second, or at any moment that looks paced | An encoder's initial burst looks like a file, and a transcoder of varying speed passes through real time |

**Cost.** Up to 16 MiB of frames in memory. A recording that arrives at about real time, as from `ffmpeg -re`, loses its start with a warning if the call takes 1 s or more to connect.
So do length-prefixed audio and video that trickle in at up to 250 frames a second.

**Open.**

- A wait below 1 s is too short to measure, so its input is sent.
- Some live encoders still look like a file. [bug-dial-sends-undecided-input](bug-dial-sends-undecided-input.md) has the present rule and what it misses.
- `publish` still holds any standard input until it is first live. No person's answer delays that.

**Tests.** `crates/cli/tests/commands/caller_input.rs`, `late_reporter_gets_an_unpaced_stream_whole_and_a_paced_one_from_a_keyframe`, which checks that each frame is in one counter, and those of `held_input.rs`.
