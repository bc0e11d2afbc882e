# A listener withheld a source's media while it discarded its own input

[Declared input](declared-input.md) has since replaced this code, and closed what this entry leaves open.

**Found by** a model that read the fix of [the caller's delay](bug-hold-blocks-caller-output.md).

**How it showed.** After a suspension of 10 s, `call listen --input - --output -` wrote its first frame 4.92 s after the source had connected, and without one after 0.02 s.

**Cause.** The session read no update until the discard had completed, since `connected` separates one call's frames from the next's.

**Fix.** A listener's first call has no predecessor, so its frames are written at once, as a caller's are. Any later state still waits for the discard. The same case now takes 0.00 s.

**A failed attempt.** The first version printed the deferred `connected` only at the next state, which 13 tests of the commands showed.

**Cost.** The first call's output can start before the listener prints `connected`.

**Open.** A later call still waits, for 1 to 5 s, if the listener has just blocked its producer. Writing its frames first would let a program attribute them to the previous
source, and printing `connected` first would discard input that follows it. Neither was built.

**Tests.** `listener_receives_its_first_call_while_it_discards_input`. Expected to fail: `listener_receives_a_later_call_while_it_discards_input`.
The mock of `new_recipient_gets_only_the_input_that_follows_its_state` had announced only its second recipient, and now announces both.

This fix made `new_recipient_gets_only_the_input_that_follows_its_state` hang in 8 of 40 runs. Its client yielded twice to await the first discard, but `wait_for_update`
polls twice in one turn, so the input could precede the discard. With a third yield, 300 of 300 runs passed.
