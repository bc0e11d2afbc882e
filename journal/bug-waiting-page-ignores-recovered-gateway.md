# A waiting page did not retry a gateway that had restarted

A model tester of the player opened a page before the broadcast, restarted one of two gateways, and later cut the other relay off from
the cluster. The page said "Paused" for 61 to 83 s of the broadcast.

The [pacing of handshakes](bug-webtransport-throttling.md) retried a failed gateway only every 100 s while any tunnel carried pings,
except in the 10 s after a frame. A page without frames now probes such a gateway with a WebSocket to the same port every 2 s. An answer
permits one handshake. Shorter intervals between handshakes were rejected without a trial: they spend the penalties that a failover needs.

Cost: up to one TCP connection every 2 s from each waiting page to each failed gateway.

A model tester of the fix found that these probes delayed a later fallback to TCP, from 1.2 s to between 3.3 and 5.6 s: Chromium throttles WebSockets by their failures per success.
Every sixth failure is now followed by a probe of a working gateway. The fallback then took 1.2 and 2.1 s, and lost no frame.

Still open: a gateway with a pinned certificate, or without TCP on that port, answers no probe, and is retried every 100 s.
So is one that answered a probe while it had no UDP, which cost that tester's page 65 s. No fix was tried: further handshakes would spend the penalties.
The tests and the expected failures are in `player/tests/connector.test.js`.
