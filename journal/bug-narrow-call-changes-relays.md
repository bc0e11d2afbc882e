# A narrow call loses audio at each change of relay (open)

A model tester of the call fixes found two cases, with real processes behind a token bucket of 3 kB. The losses are reported. Neither cause was traced, and no fix was tried.

| Case | Audio lost | Probable cause | Expected failure in `narrow_moves.rs` |
| --- | --- | --- | --- |
| A relay restarts every 5 s, at 128 kbit/s and a round trip of 300 ms | 15 to 19%, and 11 to 12% before [the fix for drains](bug-call-loses-frames-at-drain.md). At 112 kbit/s, at times nearly all | The replay and the new links' handshakes fill the queue | `rolling_restart_keeps_the_audio_of_a_narrow_distant_call` |
| The default video on 128 kbit/s, without a fault | 33 to 71% | Probes fit the bucket, so the call keeps moving and restarting its video | `video_does_not_displace_the_audio_at_128_kbps` |

[Later changes](narrow-calls.md#video-and-data-beside-audio) left 1 to 10% in the first case, and 3 to 5% in the second, all at the video's start.

The fix for drains stays, because without it calls on wide links lose frames too.
