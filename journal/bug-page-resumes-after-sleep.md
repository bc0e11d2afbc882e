# After a sleep, a studio went on air and a source called again

**Found by** a model that tested the pages, which stopped the browser for up to 15 minutes.

**How it showed.** The audience got the editor's camera and microphone at the wake, without any action. A source's page rang the desk again with both on, from whatever network it was in by then.

**Cause.** Both pages treat a suspension as an outage, from which they resume without a limit. A studio's passphrase form also checked its limit of an hour only when it loaded.

**Fix.** A worker that finds over 30 s of wall-clock time between two ticks stops its media before it sends anything. The source's page ends its call and closes its devices. The studio ends the broadcast,
keeps the texts, and stays off air. A desk goes on listening, since nothing is sent before Accept.

The worker measures the gap, because a page's own timers also stop in a hidden tab and behind a dialog. An outage of the network still resumes by itself: the user is then at the device, and the page says so.

**Faults of the first fix,** which another model found.

- The source's hang-up redialed the lapsed call in order to end it, so the desk rang for 0.2 s and listed a missed call. The page now drops its client, and sends nothing.
- Setting the clock forward ended a broadcast, since the monotonic clock stops during sleep on most systems and the two look alike. A gateway ends a session after 15 s of silence, though.
  After a gap of only the wall clock, the worker holds its client, and probes the old sessions. An answer within 3 s lets it continue.
- That check first took any message between 1 and 3 s after the gap for an answer. A third model woke the browser's network process 1.5 s after the page, which then got a datagram from before the sleep,
  and rang the desk again. Only the answer to a probe whose token was drawn after the gap counts now.
- Setting the clock back made the studio show the duration "-59:-51". It now follows the monotonic clock. Storing that clock's time was wrong, since a reload then added every earlier sleep.

**Cost.** Such a step of the clock interrupts the media for a round trip more than before, and ends the broadcast if no gateway answers just then. A step of over 15 s also ends a call, which rings again, because the call must [count it as time](../crates/web/src/clock.rs). A source who waits on the line must call again if the browser has frozen their tab for 30 s.

**Tests.** "a source whose device wakes…" in `call-conversation.test.js`, "a studio is off air after its device has slept…" and "setting the clock back…" in `studio-broadcast.test.js`, and `only_the_answer_to_its_own_probe_ends_a_session_check`.
"a call continues when the desk's clock is set forward by 40 s" is expected to fail. A step of 60 s on the source's side does not end the call.
