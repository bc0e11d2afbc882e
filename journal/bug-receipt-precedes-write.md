# Text, data and questions were confirmed before they were written

Models that tested the native commands and a recorded history found it. With a full disk, a closed pipe or an unread standard error, a call's text, a data frame
or a subscriber's question was lost, while its sender exited with 0 or read `received`. A listener even went on to confirm the next source's document.

**Cause.** Each was confirmed when the command had read it from the SDK, and was written later by a thread whose error was ignored or seen late.

**Fix.** `receipt.rs` has the one rule: a receipt travels with its bytes, and only the result of their write issues it. The SDK gained the matching deferred forms:
`next_event_with_receipt`, `start_with_text_writer`, and `peek_question` with `confirm_question`. The session also waits for the output's failure, and exits with 3 at once.

| Case | Decision |
| --- | --- |
| Standard error stalls | The text waits for 20 s, and then fails at its sender. Blocking the chat's thread would have stopped the call's media |
| A question cannot be written | It stays queued, for a retry or the next publisher, so the exit code is 0 |
| The output refuses one frame, such as one too long for a datagram | Receipts are cumulative, so the rest of the call gets none, and the receiver hangs up after 3 s without an update. Exiting would let one source end a reporter's line |
| A full disk takes half a line | The next line starts with a line break |

**Cost.** A sender now waits for a reader that is behind by its last frames. A sender of 0.4.0 ignores the refusal of a text, and waits until the call ends.

**Hang-ups.** A hang-up also wrote audio that was 3.4 s old, and made the other party report unconfirmed frames. The session did not read its updates while it awaited `close`, so no receipt left and the hang-up timed out. It now does both.

Tests: `receipts.rs`, `updates_are_read_during_the_hang_up` and `text_is_confirmed_or_fails_with_the_call`. `start_blocked_listener` and
`text_that_an_unread_standard_error_has_lost_fails_both_parties` used to require the early receipt, and now require its absence.
