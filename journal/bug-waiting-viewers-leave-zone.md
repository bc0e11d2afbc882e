# Waiting viewers leave a zone that has the stream

**Found by** a model tester of recent fixes, with the real commands.

**How it showed.** 42 viewers with `--zone west` waited for 25 s, and one of three west relays was then cut off from the other nodes. The stream had 1 Mbit/s and the link from east 6 Mbit/s. Most of that relay's viewers went east, and lacked video for up to 12.8 s. Without the cut the longest wait was 0.3 s, although in one run 6 of 80 viewers went east even then, and one took 3.08 s.

**Cause.** `start_poll` asked another zone, and the viewer subscribed there without asking a neighbor.

**Partial fix.** Each poll [also asks a neighbor](bug-waiting-viewers-miss-neighbor.md), and `get_window_end` holds a remote answer for up to 300 ms until that neighbor has answered. The test below passed, but the real commands improved only on idle cores:

| Cores | Viewers of 42 that went east | Longest time without video |
| --- | --- | --- |
| Idle, 2 runs | 2 and 5 | 2.2 and 2.4 s |
| Saturated by tests, 4 runs | 10, 2, 8 and 10 | 13.9, 3.3, 11.5 and 12.9 s |

Why some still went east was not traced. By the code, a viewer does so if the polled neighbor does not have the whole stream yet.

**Test.** `waiting_viewer_stays_in_its_zone_if_a_neighbor_has_the_stream`. `waiting_viewer_stays_in_its_zone_if_its_neighbors_get_the_stream_500_ms_late` is expected to fail.
