# A call lost frames when a distant relay drained, or in a rolling restart

**Found by** a model tester of calls. Draining a relay 100 ms from both parties, with a standby near them, cost a party 3 to 7 frames.
Restarting equidistant relays one at a time caused 12 gaps of up to 0.8 s in 2,078 moves. The losses were reported, but a planned move should have none.

**Causes.**

- The length of a replay followed only the new link's round trip. The replay overtook older frames on the previous path, and the receiver rejected those as out of order.
- Both parties learn of a drain at once. If their standbys differed, each proposed its own and then followed the other, onto a bridge that was gone or about to be replaced.
  The next replay began shortly before the peer's last frame, which does not show what the peer lacks, and a new bridge on the same link caused no replay.
  This follows from the parties' events and the code: single gaps were not traced.

**Fix.** A replay also covers the previous link's lowest round trip, up to 600 ms. A reporter stays at a draining relay that still bridges the call until the source's
proposal arrives or is overdue, and a repeated announcement does not extend that time. For 1.5 s after the announcement, a party sends only on a bridged path,
and repeats there all frames since the announcement.

The tester's cases then had no gap: 48 moves with a distant relay, and 856 in a rolling restart. Of simulated calls with 30 restarts each, 2 of 90 lost frames
before, and none of 840 afterwards.

**Cost.** A reporter moves up to 450 ms and three round trips later, and sends through the draining relay meanwhile. A move to a path without a bridge delays
the frames until the relay confirms one. A relay failure within 1.5 s of a drain repeats up to that much media.

**Limit.** A move that takes longer than 1.5 s has the short replay of a failover, so it can still lose frames, which it reports.

**Tests.** `call_loses_no_frame_when_a_distant_relay_drains` and `call_loses_no_frame_in_a_rolling_restart`.
