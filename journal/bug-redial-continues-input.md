# A source continues its input in a new call

An independent model found these with the real commands, each in 3 of 3 runs.

| Steps | Result |
| --- | --- |
| Kill the listener, and start another 8 s later | The source's `--input-command` is not restarted. The new call gets 2 s of audio that a delaying encoder held, or 5.5 s of data frames |
| The same while a file's command is idle | The new listener gets 50 of 100 frames, and both parties exit with 0 |
| An outage of 17 s during a file | The listener ends its call after 15 s. The next call continues the file, 36 frames short. Only the source fails, and `--send-file` says "declined or cancelled" |

**Cause.** A source reports `Connected` after every handshake, and has no ID for the call. It learns `is_same_call` only from a `Resumption` message, which it requests only for unconfirmed frames.

**Rejected without a build:** restarting the encoder at every handshake. A short outage causes one too, so that would cost audio and data frames in the same call, and fail files that survive today.

**Rejected on paper:** a flag "same call" in the reply. If the answer to a first session is lost, the listener resumes a call that the source has never seen, and the source would take it for its previous one.
A field in every sealed message also fails, because a frame can overtake the first message. A random ID would work, but the ID of the call's first hello costs no entropy and, in a first handshake, one byte.

**Fix.** A reply to the current caller names the call's first hello, and the listener drops that session if the call ends before the confirmation. A source whose session belongs to another call gives up its
pending reliable frames and reports `Redialed`. Like a reporter, it refuses frames until its owner has read that call's `Connected`, so the command's logic for a new recipient applies unchanged.
A source's transfer progress still covers all its calls, so that `wait_for_receipts` cannot succeed after a loss.

**A second independent test** found the other direction: a source output the fragment of a crashed listener's file and then the whole file, and exited with 0. It now fails if a call is lost after
it has output a reliable frame. Its encoder also kept running while the new call rang, without sending; ringing now stops it.
