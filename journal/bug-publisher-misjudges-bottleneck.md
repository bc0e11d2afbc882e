# Three faults of a publisher at a bottleneck

The tests in `testbed/tests/delivery` showed all three after changes of timing elsewhere, and a model traced them.

**It left a healthy relay after its own uplink had narrowed** (6 of 300 seeds). The overflow before the rate fell counted as the relay's loss, and the verdict came 0.5 s later, when the queue that both links had shared was gone.
The loss now counts only while it goes on, if another link has had a queue: 0 of 300. A first version without that condition kept the publisher at a relay whose own link was narrow.
The test is `publisher_keeps_its_relay_if_its_uplink_carries_only_some_renditions`.

**It lost the first 220 ms of its audio on an uplink of 200 kbit/s.** A backfill starts before its keyframe. A feed that stepped down between the two counted as not started, and skipped to the live position.
It now counts as started once its peer has any bundle. The test is `excess_video_does_not_make_live_audio_late_at_200_kbps`.

**It stayed at a narrow relay** (3 of 96 seeds, in no release). The [rate hint of a new ingest link](failure-detection.md) outlived the bottleneck that the link then met. A later feed started from it at the lowest rendition
without a probe, never counted as congested, and so no relay was compared. A probing start now discards the hint: 0 of 96. Two attempts in the comparison of queues changed nothing, because that never ran.
The test is `restart_of_another_relay_does_not_return_the_publisher_to_a_narrow_one`.
