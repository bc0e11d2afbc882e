# A short outage lost frames of standard input

**Found by** a model tester of the media commands.

**How it showed.** With two or more relays, about one uplink outage in ten of 0.3 to 2 s lost 6 to 20 frames of `publish --input -`, which must be resent for 9 s.
`publish` counted them and exited with 3.

**Cause.** The ingest link changed to another relay and back. The new feed treated what the first link still had queued as held by the relay.
The outage also looked like an MTU black hole, so the link abandoned that queue, and the feed skipped those bundles when it went back.

**Fix.** The feed starts after the queue, but skips only what the relay has reported. No attempt failed, and it costs nothing.

**Test.** `blocking_input_survives_repeated_short_outages`, of which 48 of 150 seeds fail without the fix.
