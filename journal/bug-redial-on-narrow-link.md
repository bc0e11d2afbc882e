# A redial on a narrow link was slow, and reset the audio's bitrate

A model that tested the native commands restarted the reporter of a source on 48 to 64 kbit/s.

**The bitrate.** The new call's encoder started at 32 kbit/s, while the node kept its lower advice and so reported no change. A source now keeps the advice.
Test: `command_is_restarted_with_the_advised_audio_bitrate`, which had required the reset for a source, and now does for a listener.

**The delay.** The redial took 2 to 54 s, because the lost call's audio competed with the handshake. A source whose link is full now sends no media while the reporter has been silent for 1.2 s.
The table has the median and the maximum of 20 simulated redials, in seconds, with 32 kbit/s of audio behind a token bucket.

| Uplink and round trip | Before | Pause from the first hello on | Pause from the silence on |
| --- | --- | --- | --- |
| 40 kbit/s, 2 ms | 2.6, 5.0 | 2.6, 4.4 | 1.7, 1.9 |
| 48 kbit/s, 2 ms | 5.0, 7.1 | 4.0, 4.2 | 2.6, 4.3 |
| 64 kbit/s, 2 ms | 1.8, 6.2 | 1.6, 3.6 | 1.4, 2.0 |
| 56 kbit/s, 150 ms | 2.1, 8.0 | 2.0, 3.8 | 1.9, 2.1 |
| 64 kbit/s, 400 ms | 8.2, 10.9 | 5.9, 6.2 | 3.3, 3.5 |

That rule first applied only to a link that had measured a narrow rate, which sufficed in the simulation. Behind Linux's `tbf` at 56 kbit/s, a redial still took up to 14 s:
the link often takes its standing queue for its base round trip and the overflow for random loss, and so estimates six times its rate. [Segmented sends](bug-segmented-send-hides-bucket.md) caused that.
A link therefore also counts as full with 150 ms of queue, which left up to 15 s, or with two unacknowledged hellos. With both, 192 real redials took at most 5.8 s. No simulated test needs these two signs.

**Cost.** On a full link, a reporter whose uplink alone has failed no longer hears the source after 1.2 s. Test: `audio_of_the_lost_call_does_not_delay_a_redial`.

Hellos also pile up while a wide link is cut off, and the pause then delayed the source's media after such an outage. `random_fault_schedules_keep_every_promise_and_recover` showed it with seed 6,
where the later timing made a viewer miss P5. Piled-up hellos now count only at a round trip of 300 ms or more.
