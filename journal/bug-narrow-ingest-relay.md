# An ingest relay with a narrow link was not replaced (open)

**Found by** a model tester of broadcasts, with the real commands, four relays and a token bucket at the ingest relay alone.

| Narrow direction | How it showed | Test in `narrow_ingest.rs`, and its failing seeds |
| --- | --- | --- |
| Outbound, 1 Mbit/s for a stream of 1.2 | Every viewer lost 20 to 26 frames in a row, audio too, every 6 to 15 s | `narrow_outbound_link_loses_no_frame_after_the_failover`, 5 of 12 |
| Outbound, 100 kbit/s | Video was absent for 3 to 12 s in 8 of 25 trials | `video_resumes_within_3_s_despite_an_outbound_link_of_100_kbps`, 2 of 60 |
| Inbound, 400 kbit/s for standard input of 850 | Every viewer got 28 of 75 frames a second | `narrow_inbound_link_does_not_throttle_a_blocking_input`, 12 of 12 |
| Inbound, 500 kbit/s for renditions of 100, 300 and 900 | Every viewer fell to about 200 kbit/s | `narrow_inbound_link_does_not_remove_the_highest_rendition`, 11 of 12 |
