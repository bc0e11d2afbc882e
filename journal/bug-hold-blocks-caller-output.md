# After a slow start, a source withheld the reporter's media for 5 s

**Found by** a model tester of [the caller's discard](bug-dial-sends-ringing-backlog.md), which caused it.

**How it showed.** After 10 s of reading the invite, `call dial --input - --output -` wrote nothing for 4.9 s of the call, and then all of it at once.

**Cause.** The session read no update until the input's discard had completed.

**Fix.** A caller goes on writing frames and counting gaps. It defers `connected` and the other events, in order, until the discard ends.
Printing them at once was rejected: input that follows `connected`, or a keyframe that answers `keyframe_requested`, would be discarded.

**Cost.** A caller's output can start before it prints `connected`.

A listener had [the same delay](bug-discard-blocks-listener-output.md).

**Test.** `caller_receives_frames_while_its_input_is_held`.
