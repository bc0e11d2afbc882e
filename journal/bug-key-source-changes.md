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

## A long roster outage during a failover

If the outage started within about 2 s of a distributor's death and lasted for over about 7 s, that distributor's viewers lost up to 2.5 s of frames, which the publisher counted as confirmed.
No distributor may admit them before the frames are stale, because an admission needs a claim at the roster (P4).

| Change | Effect | Test |
| --- | --- | --- |
| The publisher seals under a generation that a failed distributor lacks only with a view from 1.8 s after that distributor's last report, or while its views show no outage | Viewers that need under 0.6 s for an admission lose nothing | `frames_get_their_key_after_a_long_roster_outage_during_a_failover` |
| A frame stays pending until every distributor has its generation, or that distributor's viewers have had the roster for 3.5 s more. After 9 s it is undelivered | The publisher confirms nothing that slower viewers lack | `publisher_confirms_no_frame_whose_key_distant_viewers_lack` |
| A new link to a distributor starts the same wait, because a restarted one stores generations before its viewers have new sessions | The same after a quick restart | `generations_count_as_distributed_once_the_viewers_of_a_restarted_distributor_have_had_the_roster` |

The [first version](failover-patch.md) took a view that was 0.7 s old for an outage. That is every view of a publisher with a round trip of 1 s, which would then pause at each death of a distributor.
An outage now shows by 0.7 s without a new view. A model that tested this found that the wait for a later view lengthened the pause of a publisher with a round trip of 1.3 to 1.8 s from 0.8 to 1.3 s to 2.3 to 3.3 s.
One whose views take over 0.7 s therefore does not wait, and only counts the frames (`death_of_a_distributor_pauses_only_a_very_distant_publisher_and_leaves_no_frame_unconfirmed`).

**Cost.** After a distributor's death, and at a start with a dead one, confirmations are up to 5 s late, and so is the end of a file. No frame waits for them.
The publisher cannot know whether any viewer was affected, so after such a double fault a file gives exit code 3 even if all of it arrived.
Of 1,000 random schedules (500 each from 1000005500000 and 3000005500000), 243 missed P5 before and 243 after: one seed changed each way.

On real processes with a roster paused for 13 s from 1.9 s after the death, three viewers at 600 ms lacked 103 frames each, and the publisher counted 103 as undelivered. Before, it counted none of 102.

### Open: distant viewers

A viewer with a round trip of 600 ms reaches the next distributor after the last generation of the dead one has expired. If the roster fails in between, it still loses up to 2.5 s, and both ends report that. So can any viewer of a publisher whose round trip exceeds 0.7 s.
A publisher that a signal stops before the outage shows still confirms those frames (17 to 31 for viewers at 1 s, none at 0.8 s). Waiting would delay each restart that follows a distributor's death.
The alternatives cost more than the loss:

- A publisher that waits until those viewers have moved pauses the whole audience at every failure of a distributor.
- A second session for every viewer doubles the distributors' work and the key traffic.

`frames_of_distant_viewers_get_their_key_after_a_long_roster_outage_during_a_failover` is expected to fail.
