# A drained relay lost a distant call party's frames

**Found by** a model tester of the core under faults.

**How it showed.** After SIGTERM to a call's relay, a party with a round trip of 250 or 350 ms lost 2 or 6 frames, which were reported.

**Cause.** The near party had closed the bridge while the distant one's frames were in flight. The new path repeated a fixed 150 ms.

**Fix.** The repetition also covers the round trip to the relay. No attempt failed.

**Cost.** A party with a round trip of over 60 ms repeats that much more at each change of path.

**Test.** `distant_party_loses_no_frame_when_its_relay_drains`.
