# Waiting viewers polled their relay's cut-off zone

**Found by** a model tester of the network, with the real commands.

**How it showed.** One of three zones was cut off before a broadcast began. Of 40 viewers that had waited for 40 s, one or two played 3.2 to 6.1 s after its start.

**Cause.** A waiting viewer asks one relay about every 2 s, and each one in the same cut-off zone cost another interval.

**Fix.** It polls the other zones. A first version exempted viewers with `--zone`, and those still took up to 3.6 s. Every 8 s it also asks a relay of its relay's zone, in case only that zone gets the stream. The slowest viewer of three runs took 2.3 s.

**Cost.** About 30% more handshakes while it waits, and more of them cross zones. If the other zones and its own relay are all cut off, it finds a neighbor only after up to 10 s.

**Test.** `waiting_viewer_leaves_a_cut_off_zone_within_3_s_of_the_start`.
