# A standby that once seemed narrow costs a move its video

The rolling restart of real relays, which a model that tested calls wrote, still [lost frames](random-misses.md#a-rolling-restart) in 0.4.0.

**How it showed.** With debug logs, ten calls lost 18 frames once in 990 restarts. The new relay had started its feed towards the source without video, on a link that was 5 s old and had carried none.

**Cause.** A relay probes before it sends video to a link that seems narrow. A standby measures its path only with the few short trains of its set-up, and keeps that rate for as long as it is idle.
The logged link was set up while the host was overloaded. The simulator never showed it, because its hosts do not stall. It does with a shaper during the set-up: 32 single frames, as in the real runs.

A link that the call has left for congestion keeps that state in the same way.

**A failed fix.** `experiments/idle-link-trains.patch` measures an idle link that seems narrow again, with six pings after 1, 3, 7 and 15 s. The standby then counted as wide, so the call moved there
early, and the later move met the stale congestion of the first link: 4 of 4 seeds lost frames instead of 2. The trains also cost a narrow call audio after an outage (77% arrived, against a bound of 80%).

**Rejected without a trial.** Requiring that both directions seem narrow. One stall can spread the trains of both.

**Fix.** The relay cannot tell whether the bottleneck was the party's own link, and the party can. Once 2 s of the peer's media have arrived without a gap, at more than a narrow
link's rate, the party sends that rate in `ReceiveRate` to each standby that calls its link narrow, has carried media or is new, and 0 at the next gap. A relay that starts a feed discards the idle link's limits if they are below that rate.
In 264 seeds of `video_call_loses_no_frame_if_its_new_relay_drains_too`, where only jitter makes a link seem narrow, 4 lost frames before the fix and none after.

| Option | Why it lost |
| --- | --- |
| Stating the rate with the move | The party that follows learns of the move after the relay has started its feed |
| Stating it to every relay | Every video call sent messages that almost none needs |
| Stating it only once the relay calls the link narrow | A new link's relay may send nothing more before the move (1 seed of 264) |
| Discarding the limits of the party's own direction too | A source whose uplink had been slow lost no video without it |
| Discarding the limits when the message arrives | A new link's slow trains can follow it |

**Cost.** One message of a few bytes to each such relay when complete video begins or ends, so at most two in 2 s. A relay that is itself narrow is now tried with video
again at a forced move, as an unused standby is. The link between two relays of a transit keeps its limits.

**Tests.** `move_keeps_the_video_after_the_standby_was_briefly_slow` and `move_keeps_the_video_at_a_relay_that_the_call_has_left_for_congestion`.
