# Waiting viewers polled their relay's cut-off zone

**Found by** a model tester of the network, with the real commands.

**How it showed.** One of three zones was cut off before a broadcast began. Of 40 viewers without `--zone` that had waited for 40 s, one or two played 3.2 to 6.1 s after its start.

**Cause.** A waiting viewer asks one relay about every 2 s, and each one in the same cut-off zone cost another interval.

**Fix.** Such a viewer polls the other zones. Every 8 s it also asks a relay of its relay's zone, in case only that zone gets the stream.

**Cost.** About 30% more handshakes while it waits. If the other zones and its own relay are all cut off, it finds a neighbor only after up to 10 s.

**Test.** `waiting_viewer_without_a_zone_leaves_a_cut_off_zone_within_3_s_of_the_start`.
