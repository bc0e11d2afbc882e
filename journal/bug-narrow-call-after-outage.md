# An audio call on a narrow link stayed silent after an outage (partly open)

[narrow-calls](narrow-calls.md) has replaced this fix and its figures. What follows describes the first fix, and all its tests now pass.

**Found by** a tester of calls, with `call dial --video-kbps 0` behind `tbf` at 128 kbit/s and a queue of 1 s in each direction.

**Symptom.** From 10 to 20 s after an outage of 3 s, 14 of 15 calls delivered at most 17% of their audio. Three of ten were still
silent after a minute. Release 0.2.0 fails too.

**Cause.** The audio takes about 100 kbit/s, and three things filled the rest and kept both queues full, so that frames arrived stale:

- The first 16 packets of an outage count as the link's own loss. With so few packets the estimate reached its limit of 25%, which raised
  the redundancy and the floor of the pacing rate above the link's rate. The queue's drops then confirmed the estimate.
- Every `Hello` of the outage, of 1.3 kB, waited in the reliable control flow, and each caused a reply of 1.2 kB.
- At the floor of the pacing rate a full queue does not shrink.

**Fix.** It applies only to a call's link below 192 kbit/s. If that carries only live audio, a sample that spans an outage adds no loss,
a queue of 200 ms halves the loss estimate, and a queue of 500 ms lowers the pacing rate to 48 kbit/s until it is below 300 ms.
Those two limits hold [only for 40 s after an outage](bug-download-displaces-call-audio.md); the figures below predate that.
A source queues no `Hello` behind an unacknowledged one.

**Cost.** Such a link drops audio while it drains its queue, and has less redundancy behind one. With 20% loss at 192 kbit/s, a
simulated call typically delivers 90 to 99% instead of 92 to 100%.

**Left open by it.** On virtual time nearly all calls resume within 10 s, but real processes are slower, and the tester's script still fails.
At 128 kbit/s, 4 of 20 calls had half of their audio in both directions from 10 to 20 s after the outage, 11 of 20 in the next 10 s, and 10 of 10
had all of it after 40 s. One run without the fix did better in the first period (2 of 5), so the gain there is only that no call stays
silent. At 160 kbit/s, the worst party got 79% from 10 to 20 s instead of none (one run of five calls each). The reporter still changes
its relay every 450 ms while it hears nothing, and the source opens further links through its full queue.

**Failed attempts.** Adding the queue delay to a path's deadlines, a backoff of those deadlines, and fewer handshakes left simulated calls
at 128 kbit/s silent, alone and together. On top of the fix the deadlines helped little, and they would slow every failover.

**Tests.** `most_calls_resume_within_10_seconds_of_an_outage` in `crates/client/tests/calls/narrow_links.rs`: none of its 24 calls resumes
without the fix. `every_call_resumes_within_3_seconds_of_an_outage` is expected to fail.
