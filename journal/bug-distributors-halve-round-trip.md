# Distributors stopped a distant publisher, and a slow one kept its viewers

**Found by** a model that tested the core on real processes.

## The publisher

**How it showed.** With key distributors, viewers lacked 12% of the frames at a publisher's round trip of 1.0 s, and all at 1.3 s. The standby kept waiting, and `status` blamed the encoder.

**Cause.** A generation expired 2.5 s after the roster view at its draw, which is a round trip old, and was usable only after the `Stored` report, a second round trip. Readiness followed the view alone.

**Fix.** Later views extend a generation up to 2.5 s after its draw. P3 holds for each holder:

| Holder | Why |
| --- | --- |
| A viewer of an external distributor | It gets the share only under a view from after the draw |
| A viewer of the embedded one | Each eviction freezes the existing generations, as without distributors. Only a view that covers its viewers extends one |
| A revoked distributor | Dropping it from the manifest freezes them too |

So a generation seals without a gap up to a round trip of about 1.8 s. In the simulator, 1.8 s gave pauses of up to 80 ms in all and lost no frame. A publisher whose pauses recur for 2.5 s under a fresh view reports that it is not ready. Its standby then takes over, and `status` says `paused`.

A model that tested this fix put both publishers on one link with a round trip of 2 s. They replaced each other for good, and lost 88% of the frames where one alone lost 1%.
So a standby with a round trip over 1.7 s replaces only a publisher that the roster no longer hears (`standby_behind_a_long_queue_replaces_only_a_silent_publisher`).
The successor had also given up each incarnation after 2 s without a relay's subscription, which takes a round trip. It now waits for at least 1.5 round trips (`standby_waits_for_a_relay_whose_round_trip_exceeds_2_s`).

Sealing under a share that nobody has stored would allow no longer round trip, and would confirm frames whose key may never arrive.

**Limit.** Above a round trip of 1 s, an eviction at the embedded distributor or the death of an external one can still pause the publisher briefly.
Without a nearer standby, a real publisher lost up to 2% of its frames at 2.0 s, and 30% at 2.1 s. `publisher_with_a_round_trip_of_2100_ms_sends_every_frame` is expected to fail.

## The distributor

**How it showed.** The viewers of a distributor with a round trip of 1.3 s could not decrypt 22% of the frames, and 48% at 2 s. They did not move.

**Cause.** Two updates could be unacknowledged, and shares come twice a second. The distributor fell behind, and skipped shares that had sealed frames. Its viewers kept it, because it delivered regularly.

**Fix.** Six updates with shares may be unacknowledged, and a distributor with a session skips none. A viewer opens its next source when a frame waits for its key, all open sources are late, and another is on time.
If all are slow it stays, and its frames are late but complete.

**Cost.** After an outage of its link to the publisher, a distributor sends up to 24 small updates instead of five. No format changes.

## Tests

`publisher_behind_a_long_queue_sends_every_frame`, `standby_replaces_a_publisher_whose_round_trip_leaves_gaps_between_generations`, `views_extend_a_shared_generation_up_to_its_draw_unless_a_holder_is_evicted`,
`publisher_without_keys_is_paused_and_not_idle`, `viewers_lose_no_frame_behind_slow_distributors` and `viewers_leave_a_distributor_whose_keys_follow_their_frames`.
