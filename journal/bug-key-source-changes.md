# Viewers lost keys or sessions when their distributors changed

**Found by** a model that tested the core: the first fault once on real processes, the next two by reading. The simulator had shown the fourth. Another model saw the last once on saturated CPUs, and traced it by reading.
Each was reproduced on virtual time before its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After distributors restarted with an earlier clock, viewers lost 5 to 36 frames | A distributor that learned of its earlier run's higher key stream discarded its shares, and a publisher offers each once on a link | The next key stream takes them over, each under a new roster view | `distributors_that_restart_with_an_earlier_clock_keep_the_offered_shares` |
| A viewer never returned to a distributor whose key stream its relay had refused | It repeated `Follow` only on another link | It repeats it every 5 s while the stream is stalled | `viewer_repeats_its_request_for_a_key_stream_until_the_relay_has_it` |
| Revoking one of several failed distributors made the audience handshake with the embedded one again | Any change of the ranking ended that session | Only a new distributor does | `revocation_of_a_failed_distributor_keeps_the_session_with_the_embedded_one` |
| Frames lacked their key if the roster failed while viewers left a dead distributor | The next admission needs the roster, and frames waited for only 5 s | With distributors they wait for the freshness window. A grant has at least the newest 15 shares, which is its usual size, but reaches further back after an outage | `frames_get_their_key_after_a_short_roster_outage_during_a_failover` |
| A viewer had no frames for 24 s at an overloaded relay | The relay shed a key stream, whose followers get no refusal | It sheds none that has followers | `worker_sheds_no_key_stream_that_a_viewer_follows` |

The longer wait alone left one viewer of that schedule with 71 stale frames: a share comes without a timestamp, so the bound on their age had loosened meanwhile.
A viewer now asks for a clock proof 2 s before that would happen (`frames_that_wait_long_for_their_key_do_not_count_as_stale`).

The first test passed without its fix until the embedded distributor was stopped, because that usually supplies the missing keys sooner.

## Open: a long roster outage during a failover

If the outage starts within about 2 s of a distributor's death and lasts for over about 7 s, that distributor's viewers still lose up to 2.5 s of frames. They report the gap, but the publisher counts the frames as confirmed.
No distributor may admit them before the frames are stale. The alternatives cost more than the loss:

- A publisher that waits until those viewers have moved pauses the whole audience at every failure of a distributor.
- A second session for every viewer doubles the distributors' work and the key traffic.

`frames_get_their_key_after_a_long_roster_outage_during_a_failover` is expected to fail.

[A patch](failover-patch.md) that is not applied ends the loss for viewers that need under 0.6 s for an admission. The publisher then seals under a generation that a silent distributor lacks only
once it has a view from 1.8 s after that distributor's last report, or while its view is too young to show an outage. At a round trip of 600 ms, 202 frames still lacked their key.
