# A source continues its input in a new call (open)

An independent model found these with the real commands, each in 3 of 3 runs.

| Steps | Result |
| --- | --- |
| Kill the listener, and start another 8 s later | The source's `--input-command` is not restarted. The new call gets 2 s of audio that a delaying encoder held, or 5.5 s of data frames |
| The same while a file's command is idle | The new listener gets 50 of 100 frames, and both parties exit with 0 |
| An outage of 17 s during a file | The listener ends its call after 15 s. The next call continues the file, 36 frames short. Only the source fails, and `--send-file` says "declined or cancelled" |

**Cause.** A source reports `Connected` after every handshake, and has no ID for the call. It learns `is_same_call` only from a `Resumption` message, which it requests only for unconfirmed frames.

**Rejected without a build:** restarting the encoder at every handshake. A short outage causes one too, so that would cost audio and data frames in the same call, and fail files that survive today.

**Next:** put the listener's call ID into the handshake's reply. A source then gets `Incoming` like a reporter, refuses frames until it has read that call's `Connected`, and the command's existing logic for a new recipient applies.
`caller_restarts_its_encoder_when_another_listener_answers` and `file_that_another_listener_gets_the_remainder_of_is_a_failure` are expected to fail.
