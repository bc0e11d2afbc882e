# A reporter's input for one source reached the next

**Found by** a model tester of calls. With 400 kbit/s on standard input and an uplink of 300, a second source decrypted 10 to 63
frames, up to 3.6 s old, that were written during the first source's call.

**Cause.** Input was discarded only while sends failed with `Paused`. A waiting caller gets the line in the turn in which the previous
call ends, so nothing emptied the pipe, the reader's two chunks and the decoder.

**Fix.** On the first `Connected` of a call, the session makes the input discard everything, and prints the state only afterwards.
That covers the kernel's buffer, a chunk in the reader's thread, a partly read frame, the demultiplexer's open packets, and pictures
that depend on earlier ones. UDP input is drained too. A half-typed answer at the terminal is discarded when the next call rings;
that part has no test.

**A failed attempt.** The first version measured how long a chunk waited after its read. A model tester of that fix showed that on a link of 5 Mbit/s no
chunk waits long, although the producer is blocked: up to 104 old frames reached the next source.

**Considered.** Stamping each chunk with the last time at which the pipe was empty would drop a frame that a script writes just after
`connected`. Draining until the input pauses never ends for a dense stream.

**What no fix covers.** Bytes in a pipe have no capture time, so a producer's own backlog cannot be told from live input. If the pipe
was not empty for 250 ms, the producer may have been blocked, and the listener discards for one more second. A producer that needs longer to catch up
still delivers old media.

**Cost.** After a call whose link was too slow, the next call's `connected` comes 1 s later (computed).

**Tests.** `input_that_was_never_empty_has_a_backlog_although_no_chunk_waited_long`,
`new_recipient_gets_only_the_input_that_follows_its_state`, `no_unit_has_a_part_of_discarded_input_or_depends_on_it`.

## A late start, and a suspension

A model tester who checked clients' records got input from before the call to a source, when the listener had waited 4 s for its passphrase or was
suspended. The reader took its own start, and the return of a blocking poll, as times at which the pipe was empty.

It now polls every 100 ms and reads the clock before each poll, and the time before it started counts as blocked if the pipe has bytes. The discard lasts
for half of the blocked time, from 1 to 5 s. A longer one would overflow the queue of received frames, which wait for `connected`. That delay is the cost.

**Tests.** `input_from_the_wait_for_a_passphrase_does_not_reach_a_caller`, `input_from_a_suspension_of_the_listener_does_not_reach_a_caller`.
