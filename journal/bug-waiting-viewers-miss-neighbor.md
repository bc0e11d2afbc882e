# Waiting viewers need 9 s to find a neighbor with the stream

**Found by** a model tester of recent fixes, with the real commands.

**How it showed.** The other zone and one of three local relays were cut off from the publisher, and still answered viewers. In each of 6 runs, 4 or 5 of 24 viewers got their first frame after 3.6 to 9.4 s. With only the local relay cut off, the slowest took 2.1 s.

**Cause.** Since [waiting viewers poll the other zones](bug-poll-in-cut-off-zone.md), `start_poll` asked a neighbor only every 8 s.

**Fix.** Each poll asks a neighbor as well as another zone. The slowest viewer of two runs took 2.1 and 2.2 s, and 2.2 s in the control.

**Cost.** By the intervals, a waiting viewer in a cluster with several zones makes 2 handshakes per poll instead of about 1.3.

**Test.** `waiting_viewer_finds_a_neighbor_within_3_s_if_the_other_zone_is_cut_off`.
