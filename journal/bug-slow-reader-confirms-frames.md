# A call party confirmed frames that it then dropped for a slow reader

**Found by** a model tester of [call receipts](bug-call-confirms-lost-frames.md).

**How it showed.** The reader of `call listen --output -` stalled for 9 s. The listener dropped and counted frames, and `call dial --input -` exited with 0.

**Cause.** A receipt counted a frame when it was decrypted. The SDK's event queue evicted its oldest frames later.

**Fix.** A call's queue evicts no frame. While it is full, the session skips new frames before they enter a receipt, and does not take them for loss on the path.

**Option that lost.** A count of evictions in each receipt would miss those after the last receipt, such as by the next call's frames.

**Limit.** A receipt says that the frame is in the other party's queue. If that program ends without reading it, only that side reports the loss.

**Cost.** After a stall, a call's reader gets the frames of its beginning instead of its end. The queue's lock is taken once more for each frame.

**Tests.** `frames_that_a_slow_reader_loses_are_unconfirmed` and `queue_that_keeps_frames_merges_gaps_and_bounds_other_events`.
