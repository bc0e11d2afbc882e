# Typed and piped lines were lost, or went to the next caller

A model that tested the native commands found three faults in their readers of lines.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of 10 lines from consecutive `echo LINE > PIPE`, 3 to 5 arrived, with exit code 0 | The reader slept after a writer's end and then closed the pipe, which discarded what the next writer had written | It opens the next descriptor before it closes the last |
| A line that was typed during one call, and ended during the next, went to the second source | A terminal in canonical mode holds a line until Enter, so its first byte was read in the second call | At each start and end of a call, the reader takes all pending input under the old recipient. It turns canonical mode off for that read |
| `--text-input /dev/tty` lost half of its lines | The answer prompt read the same terminal | Each input has one reader, and `call_lines.rs` dispatches its lines |

`tcflush` was rejected: it cannot tell whether it has discarded anything, so the loss would be silent, and the rest of the sentence would still reach the next source.
An interrupted line is dropped up to the next Enter instead, with a warning and exit code 3. Holding a write descriptor was rejected too, since a writer's end also ends a cue.

The same work found that a terminal silently truncates a line at 4,095 bytes, which now fails the line, and that `--captions` and `--moderation-input` could name one input.

Tests: those of `line_input.rs`, and `typed_lines.rs`.
