# A call changed relays for 60 s after a short outage

**Found by** a model tester of the clients. After 3 s without the source's downlink, the call changed relays every 0.75 s for a minute, lost 23 to 57
frames in each direction, and hung up without delivering its last frames (5 of 5 runs).

**Cause.** A delayed reply created the caller's pending session just as the listener dropped its half, and the old session resumed. The pending session
kept itself alive with its own challenges, and its silence failed every path.

**Fix.** The caller drops a pending session once the current one is heard over 1 s and a round trip after it. No attempt failed. **Cost:** if that is
a delayed frame of a session that the listener has left, the caller needs one more handshake.

**Test.** `handshake_that_the_listener_has_dropped_does_not_outlast_the_resumed_session`.
