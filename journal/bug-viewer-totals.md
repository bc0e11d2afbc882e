# A viewer does not count omitted video, and names wrong causes (open)

**Found by** model testers of the broadcast core and the media connectors. The README lists the forms, and `tests/reproductions` has their scripts.

**Unfinished attempt.** [viewer-totals.patch](viewer-totals.patch) counts omitted video each second, lets relays send a cached end, corrects the false `audio-only`, `paused` and
`no-relay` states, switches the output to MPEG-TS after stray datagrams, and groups renditions by picture. With it 10 of 11 scripts passed, once each. It is not applied:

- Five of its six new simulator tests fail. In those inspected the viewer accepts no frame, probably because of their harness.
- Its change to the stream monitor affects failovers, and the seeded tests did not run.
- A restart of `publish` under a paced encoder still gives some frames that are not MPEG-TS, probably because `DatagramDetector` decides by the first datagram.
- `NoRelay` should also take precedence over `BroadcastEnded`.
