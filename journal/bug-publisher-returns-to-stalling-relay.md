# A publisher returned to a relay that stalled, and everyone lost the video

**Found by** the timelines of [full-size nights](failover-patch.md#one-part-at-a-time). In three of seven, all 40,000 viewers lost their video for up to 3 s, a second after the killed ingest relay had restarted. Their searches then froze much of it for another 5 to 10 s.

**The trace.** Two more runs killed that relay eight times, with the publisher's log on. Its host withheld CPU time in bursts, and in both runs the video stopped during the ramp, before any kill.
The publisher took a stall for silence, moved to the standby, and moved back 0.1 to 0.6 s later, three times in 7 s. Each move sends a backlog.
With the standby's own copy, that filled an uplink of 5 Mbit/s, and the publisher's link stepped down to audio.

**Cause.** The publisher always returned to the better-ranked relay, unless that had a queue or the standby had needed its own copy. An idle link shows neither a host's stalls nor the crowd that returns to a restarted relay.

**Fix.** A relay that has replaced a failed one stays the ingest relay while it works and is one of the publisher's two. That replaces both exceptions.
A model that tested the fix found that a pipe then stayed at a replacement which was too narrow for it, since pipes compare no queues. So media that is late for 3 s ends the rule
(`blocking_input_returns_from_a_narrow_replacement_to_its_restarted_relay`). At first that had to be without a break. The next tester sent large keyframes, before which the media is in time, and the delay grew to 17 s.
It now counts in total, and only while the better link has no queue: a return on a full uplink failed `publisher_behind_a_long_queue_sends_every_frame`.

Simulated on an uplink of 3.5 Mbit/s, as the mean frozen share of 28 s on 24 seeds. For 12 s, the relay stalls for up to 0.7 s and runs for up to 0.2 s.

| Variant | It restarts and stalls | It only stalls | Fails |
| --- | --- | --- | --- |
| Before | 4.4%, at most 18% | 3.6%, at most 14% | |
| A return after 10 s of health | 1.0% | 1.5% | Four tests. An idle narrow relay seems healthy, so its fault repeats 10 s later |
| **No return** | 1.0%, at most 7% | 1.5%, at most 5% | |

**Cost.** After a failover, the tree's root gets the stream from below, which is one more hop between relays for most viewers until the publisher restarts.

**Wrong guesses.** A plain restart does not show it in the simulator, nor do stalls on an uplink of 5 Mbit/s. Twenty-four viewers do not load the uplink as 40,000 do.

**What remains.** The stalling relay is still the root, and its children leave it one by one.

**Test.** `publisher_does_not_return_to_a_restarted_relay_that_stalls`. Its scenario freezes 4.05% without the fix and 0.87% with it, against a bound of 2%.
