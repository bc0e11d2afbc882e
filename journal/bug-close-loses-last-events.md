# A stall during `Call::close` suppressed the last events

**Found by** a model tester of the SDK.

**How it showed.** A program that was paused during `close` got neither `Unconfirmed` nor `Ended`, so it took lost frames as delivered.

**Cause.** The driver's 3 s timeout ended the thread without ending the node.

**Fix.** The driver aborts the node and publishes its events. No attempt failed, and it costs nothing.

**Test.** `shutdown_that_times_out_delivers_the_last_events`.
