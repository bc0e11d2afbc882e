# Video returned late after a fault of its path

**The fixes below are not in the product.** They are in [a patch](failover-patch.md) that fails other tests, and their own are expected to fail or are in that patch.

**Who found it.** The random schedules, and the [stricter verdict](bug-verdict-behind-rate-limits.md). A model read the traces, and all figures are simulated.

## The sample

Of 2,000 schedules from 9300000 and 2000009300000, 144 missed P5. In 42 only video was late, and in 18 only too few frames were decoded. About 30 were traced, and the rest assigned by their faults.

| Cause | About |
| --- | --- |
| A relay withholds, replays or alters bundles, or is narrow or lossy beside a good one, and the viewer leaves late | 21 |
| The clients' links have 350 kbit/s for 200 of video, or a queue of 20 ms | 11 |
| A budget that fell during a delay spike or an outage stays | 6 |
| A hop before the viewer's relay probes again, or video of 5 to 20 Mbit/s regains its rate | 10 |
| Two subscriptions carry different renditions | 6 |
| Frames of a paused viewer or relay are stale or lack their key | 6 |

## Fixes

Each was measured alone, on 20 seeds of a scenario with only that fault, unless the row says otherwise. The scenario tests are in `sweeps/video.rs`.

| Cause | Fix | Before | After | Test |
| --- | --- | --- | --- | --- |
| A round trip of 3 s at the relay looked like a shared queue, and the budget then grew for 10 s | A decrease behind which little more than the audio arrived is undone once, when the delay has ended | 0 runs keep P5, with waits of 10 s | 20, and 2.0 s | `video_returns_after_the_round_trip_of_its_relay_was_3_s` |
| A link with only audio never fills its pacer, so it kept the rate of a bottleneck that had ended | Unless it is a viewer's, it discards its limits after two trains at eight times that rate | After a narrow relay, 2.7 s. After a call's dip, 52 waits over 3 s | 2.3 s, and 16 waits | `video_returns_within_2_s_after_its_relay_was_narrow` |
| A batch of audio overflowed a queue of 875 bytes, which lowered the rate to a third of the link's | Below the trains' rate, an overflow shortens the burst | 348 waits over 3 s, of up to 18.6 s; 49% frozen | 35, of up to 4.7 s; 25% | `queue_that_is_shorter_than_a_datagram_does_not_lower_the_rate` |
| One run of losses in a joiner's keyframe counted as an overflow, because the link assumed 6% loss | For its first 60 packets, a viewer's link allows for 25% | 10,000 joins at 20% loss in runs: 18 step-downs, and 2 runs miss P5 | 9, and none | `run_of_losses_is_an_overflow_only_on_a_link_that_has_measured_less` |
| A report that repeated an old delay mixed in the drift of the peer's clock, which then looked like a queue for 14 s | Such a report updates no delay | Seed 9300978 lacked video for 17 s | It keeps P5, with all changes together | `report_of_an_old_arrival_causes_no_queue_delay` |
| A publisher behind a policer changed relays, and each new link started its video without a full probe | That probe holds | 29 of 100 runs lose audio | 8 | `publisher_loses_no_audio_behind_a_long_queue_or_a_policer_below_the_video_rate` |

**Costs.** On the queue of 875 bytes, the steady delay's p99 rose from 1.8 to 2.0 s, because the video flows. The held probe made the slowest of 20 recoveries from a narrow ingest relay 0.3 s longer.

**The number of missed schedules did not fall.** Of 600 from 2000009300000, 42 missed before and 45 after the first version of these changes, and those with a wait of over 6 s fell from 5 to 1.
Each cause is rare, and any change of timing moves as many schedules across the bound.

## Failed attempts

| Attempt | Result |
| --- | --- |
| Undo a budget when the links' delay falls faster than a queue drains | It never applied: a sample of 0.24 s makes a step of 1.5 s look like a drain at 0.86 s a second, which a deep cut causes too |
| Count a sample that lost most packets as certain only if all links together have heavy loss | No scenario gained. Behind a shared queue of 25 ms, 8 of 20 seeds lacked audio for over 3 s instead of 5 |
| Discard an ended bottleneck while video flows | A call behind a token bucket exceeded its rate again |
| Discard it on a viewer's link too | 1.5 s after a narrow relay, but the audio's p99 on the 160 kbit/s links of `audio-fallback` exceeded 1 s on one traced seed |
| Let the rate regrow at once after a link's first overflow | 13 step-downs in the joins above, against 9 |
| Allow for runs of losses on a publisher's new link too | It lost audio behind a policer on 16 of 100 seeds instead of 12 |
| Undo a budget after 0.5 s instead of 0.75 | The same waits |
| Stop a trailing trial's video when its viewer plays none | Seed 2 left 39 frames undecoded instead of 47 |

## `narrow-failover` and `far-links`

Three more changes to the repair were tried on `narrow-failover`, on 8 seeds. `experiments/narrow-repair.patch` has the first two.

| Variant | Runs that keep P5 | Waits over 3 s | Steady p99 |
| --- | --- | --- | --- |
| Control | 3 | 10 | 1,916 ms |
| Two more symbols of each block go out with a later batch | 1 | 15 | 1,941 ms |
| No margin in the repair behind a queue | 1 | 17 | 1,919 ms |
| Short trains raise the rate only to their mean | 0 | 20 | 1,926 ms |

With the final changes it keeps P5 on 5 of 20 seeds from 7700, as before, with waits of up to 4.7 s.
The link is nearly full before any fault: 3 kB/s of audio take 13 of its 18.75 kB/s with headers and repair. So more redundancy overflows it, and less needs more rounds of 0.3 s.

`far-links` keeps P5 on 13 of 20 seeds from 7700. The joiners' false overflows, which were three of four misses on eight earlier seeds, are gone.
Six of the seven misses are viewers with a round trip of 600 ms whose first frame came 0.2 to 1.1 s before their relay died. They wait 3.1 to 3.2 s.
Detection, a handshake, a subscription and one round of repair each take about a round trip or more.

## What stands in the way

- **The budget of remote viewers** takes their own links' queues for a full link between the zones, and then withholds even stills for about 10 s (2000009500066).
- **The limit of early keyframes** is often spent during the fault. A feed that may send video just after a keyframe then waits 2 s for the next.
- **A call on a link with 1.5 times its rate** starts and stops its video. Its stills would delay the audio by over 0.25 s.
- **A comparison on a narrow link** trails the audio of the other relay, so its pictures arrive too late to be decoded (seed 2).
- **A full uplink skips a block and delivers later ones** just before the next relay's copy of it arrives, which is then too old (I6). `viewers_leave_a_congested_uplink` met that on seed 12 after these changes, and is now expected to fail. Its rate before them is unknown.
