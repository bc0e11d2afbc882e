# A relay that is cut off just before the end hides it from its viewers

**Found by** a model tester of broadcasts, with the real commands.

**How it showed.** One of four relays, neither ingest nor standby, lost its links to the others 0.1 s before the publisher got SIGTERM. 20 s later its viewers still said `paused`, lacked the last 7 to 9 frames and showed a `missing_frame_count` of 0 (3 runs of 3). That lasted until the cut ended. With a cut 0.4 or 2 s before the end, all reported `broadcast-ended`.

**Cause.** A relay that holds the final bundle greets with `Supply::Stalled` once the heartbeats stop (`get_supply`), and `is_suitable` rejects such a relay while the viewer's own one answers. The greeting did not distinguish an end from a publisher's crash.

**Failed attempt.** In each search, a viewer that had played subscribed at one relay despite a `Stalled` greeting. It then reported the end in the test below. But every absence of the publisher makes the whole audience subscribe twice, also across a congested zone link: `absent_publisher_moves_nobody_and_causes_few_handshakes` and `viewer_backs_off_while_remote_relays_answer_slowly` failed.

**Fix.** The greeting states whether the relay holds the final bundle of its header's incarnation. Only a viewer that has seen a broadcast and lacks this end subscribes there despite the stall, so a publisher's absence still moves nobody. The flag is not authenticated, but a relay could as well claim `Supply::Complete`, and the viewer believes only the signed bundle.

**Cost.** A fourth value of the supply in wire version 3. With the flag in a byte of its own, which lengthens every handshake, `a_rolling_restart_leaves_the_load_balanced` and `a_relay_failure_at_a_datagram_limit_causes_no_collapse` changed their results.

**Test.** `viewer_whose_relay_is_cut_off_100_ms_before_the_end_reports_it`. Its control cuts the relay off 2 s before the end.
