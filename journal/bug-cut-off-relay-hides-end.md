# A relay that is cut off just before the end hides it from its viewers

**Found by** a model tester of broadcasts, with the real commands.

**How it showed.** One of four relays, neither ingest nor standby, lost its links to the others 0.1 s before the publisher got SIGTERM. 20 s later its viewers still said `paused`, lacked the last 7 to 9 frames and showed a `missing_frame_count` of 0 (3 runs of 3). That lasted until the cut ended. With a cut 0.4 or 2 s before the end, all reported `broadcast-ended`.

**Cause.** A relay that holds the final bundle greets with `Supply::Stalled` once the heartbeats stop (`get_supply`), and `is_suitable` rejects such a relay while the viewer's own one answers. The greeting does not distinguish an end from a publisher's crash.

**Fix.** None yet.

**Test.** `viewer_whose_relay_is_cut_off_100_ms_before_the_end_reports_it`, which is expected to fail. Its control cuts the relay off 2 s before the end.
