# A call's video resumed late after all relays had restarted

**Found by** the [second check of the promises](promise-check.md#the-second-check), between two pages at 20% loss.

**Causes.** Traces of the pages' handshakes and encoders showed two.

- A page kept sending on [dead sessions](bug-dead-session-outlasts-restart.md) to the relays that it had not been using, and replaced them only after 5 s.
- The encoder resumed at its last bitrate, up to 1.2 Mbit/s, while the new tunnel had one of its eight sessions. Chromium carries under 600 kbit/s on one at that loss, so several keyframes in a row were lost.

**Fix.** The relays reset the dead sessions. From an interruption until 4 s after its end, a call's page encodes at most 150 kbit/s.

Three relays were killed for 1 s, four times in each of three calls, with Chromium, a round trip of 80 ms and 20% loss each way. The variants alternated, on a loaded machine. A time runs from the relays' start to the end of the last gap of over 0.7 s.

| | Audio, worst | Video, median | Video, worst | Video over 3 s |
| --- | --- | --- | --- | --- |
| Before | 5.2 s | 4.8 s | 8.1 s | 7 of 12 |
| With resets | 3.2 s | 2.3 s | 6.2 s | 5 of 12 |
| With resets and the lower bitrate | 2.6 s | 1.8 s | 3.1 s | 1 of 12 |

**Cost.** The picture has 320 × 180 pixels for those 4 s, and its return to the full size takes a keyframe.

**What remains.** The TLS handshake, the link's handshake, the call's bridge and a keyframe follow one another, and each can lose a packet. `call.test.js` expects that to miss 3 s at a round trip of 400 ms.
That check also saw Firefox's video stop on three shared CPUs, which did not recur on six.

**Test.** `uplink.test.js`.

## Open: Firefox after a relay's pause

A model that checked the final record saw the desk lack a Firefox source's video for 3.3 to 3.6 s when one relay paused for 4 s at 20% loss. That was in 4 of 7 runs, against 0 of 6 with ad1d6890, so it looked like a regression.
Ten more runs of each, side by side, gave 0 and 2, with up to 3.8 s for ad1d6890. A guess that the tunnel's longer queue causes it was wrong: with the short one, 3 of 10 missed. The cause is not traced, and no test fails reliably for it.
`FAULT_PATTERN='pause relay-[1-4] ' tests/promises/run BINARY call-pages DIRECTORY` shows it.
