# A fast rolling restart of the roster still paused a distant publisher

**Found by** a model tester of [the previous fix](bug-restart-ends-distant-publisher.md).

**How it showed.** A script restarted three nodes in 0.9 s, each after the previous one served. A publisher with a round trip of 500 ms paused. At 580 ms a
near standby replaced it, in 11 of 11 runs.

**Cause.** A node that stopped closed no link. The publisher needed 270 ms and a round trip to detect the silence, which with the reconnection exceeded its lease of 2.5 s.

**Fix.** A node closes its links when it stops, and a client dials at once when a serving link closes. The view is then at most four round trips and a probe interval old.
The tester's script passed 8 of 8 runs at 500 to 600 ms. The first attempt kept the reconnection delay of 50 ms, and reached a view age of 2.503 s at 590 ms.

That leaves no margin at 600 ms. No close is sent by a killed node, or on a link with unacknowledged messages. So the procedure also waits 3 s after each node.

**Cost.** Three datagrams for each link at a stop.

**Test.** `rolling_restart_that_closes_links_does_not_pause_a_distant_publisher`. It calls `close_sessions` itself, so only the script covered the server's call.
