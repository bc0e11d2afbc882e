# `publish` could not deliver a file through a narrow policer

[A file loses frames](bug-file-on-narrow-link.md) behind a policer of 128 kbit/s or less. The loss is never silent. With real processes, an nftables
limit and 40 frames of 4,000 bytes, three runs each gave:

| Policer | Result |
| --- | --- |
| 16 and 500 kB/s | All frames, exit code 0 |
| 12 kB/s | All frames and exit code 0 once; 29 and 31 frames with exit code 3 |
| 8 kB/s | 0 to 4 frames, exit code 3 |

**Evidence.** In simulation the link paced at 40 to 250 kB/s through a policer of 8 kB/s, and estimated about 40% loss where over 80% were dropped.
A policer drops runs of packets, which samples leave out as outages, and passes trains at the line rate. Bundles then outlive the delivery timeout of 9 s.

**Failed attempts.** Both capped the rate of a link with blocking input at 1.5 times the delivered rate. The table has the simulated runs with a loss,
of 24 (8 seeds, and frames of 1, 4 and 16 kB):

| Design | 64 kbit/s | 96 | 128 | Side effect |
| --- | --- | --- | --- | --- |
| Unchanged | 24 | 18 | 6 | |
| Cap above 25% loss | 21 | 15 | 10 | At 35% random loss, 8 of 24 transfers did not end within 200 s |
| Cap above 50% loss, counting outages (`experiments/policer-ceiling.patch`) | 24 | 20 | 17 | |

A wrong guess was that the standby relay's copy takes the capacity: with one relay, 23, 18 and 8 runs lost frames.

**Cause.** A cap alone did not help for two reasons. Loss was counted in packets, and the policer passes the short ones, so samples showed about 25% while most
bytes were dropped. And the floor that protects layer 0 follows a file's own rate, so it undid every decrease.

**Fix.** A link whose source waits counts bytes. After two periods in which under 55% of them arrive, it takes the rate that passed, and has no floor from then on.
None of 96 simulated runs lost a frame (64 to 160 kbit/s, 8 seeds, three frame lengths). A first version also counted what was sent before
its own decrease, and so lowered the rate twice; the 96 runs predate that correction. Real processes were not measured again.

**Test.** `blocking_input_loses_no_frame_to_a_policer_of_128_kbps_or_less`.
