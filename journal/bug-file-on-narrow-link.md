# A file lost frames on a narrow or distant link

**Found by** a model tester of media: `call dial --input - < FILE` lost frames from a round trip of 200 to 300 ms on, and `publish` lost the
start of a file at 128 kbit/s. Both reported the loss, although their input could have waited. All figures below are simulated.

| Cause | Fix |
| --- | --- |
| A new link kept its initial rate of 2 Mbit/s until its queue overflowed. On a long path the repairs came after the 1.8 s for which a call's frame is fresh | The rate of a new link follows its trains |
| A link's rate is at least 1.25 times the demand of layer 0, up to 240 kbit/s, to protect audio. A file's demand follows the link's rate, so each raised the other | For a call that mostly carries data, that floor ends at the rate of the trains |
| A publisher's window began at 64 kB, which is 4 s at 128 kbit/s before any repair | It begins at 16 kB |

**Failed attempts.** A source rate that starts at 12 kB/s and doubles every few round trips made transfers up to 8 s longer and fixed no link below
300 kbit/s. Without any floor, or with one from the latest train alone, a stalled relay lowered the rate so far that queued frames became stale.

**Cost.** A blocking input of `publish` needs about two more round trips to reach its full rate.

**Open.** A call's file can still lose frames behind a queue of 60 ms with a round trip of 300 ms or more, and any frame that needs over about 0.5 s on the
link. `publish` loses frames to a policer of 128 kbit/s (6 of 18 runs) or less (96 kbit/s: 16 of 18), whose loss the controller takes for random, and on some links of 64 kbit/s or less. Each loss is reported.

**Tests.** `unpaced_source_loses_no_frame_on_a_narrow_or_distant_link` and `blocking_input_loses_no_frame_at_the_start_of_a_narrow_uplink`. Expected to fail:
`unpaced_source_loses_no_frame_on_a_distant_link_with_a_short_queue` and `blocking_input_loses_no_frame_to_a_policer_of_128_kbps_or_less`.
