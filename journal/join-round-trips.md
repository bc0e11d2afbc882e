# The round trips of a join

**The problem.** A join took 536 ms at p50, against a limit of 240 and a target of 480. With key distributors it spent one round trip only on the key stream's header.

**Method.** `browser-night` in `sim` with its servers, 400 viewers, and 300 joins in 4 s. A figure is the median over three seeds. The simulator gave 488 ms: at full size the admission takes about 50 ms more, on every kind of link.

From the choice of the relay, the median joiner had the key stream's header after 77 ms, the clock proof after 164, the keyframe after 168, and the reply after 248.

## The change

A page has its site's manifest, so it knows its best distributor before any relay answers. It appends that distributor's ID to the request of its link handshakes, and the greeting has that key stream's header too.

| | p50; p90; p99, ms | Admission; then the keyframe, mean ms |
| --- | --- | --- |
| Before | 488; 725; 1,019 | 229; 8 |
| After | 433; 707; 1,017 | 186; 22 |

**Cost.** The initiation grows from 198 to 318 bytes, so that the response stays within three times its length. The response grows by one header, and stays within the 952 bytes that every path carries. Only a viewer without a key asks.
A relay computes one more hash. The viewer verifies the header once, although the relay announces it again. Each relay that a joiner tries learns its best distributor, which is at most 4 bits of a hash of its subscriber ID.

A relay of 0.4.0 answers only a request of exactly 16 bytes, so the ID travels in a later field, which it ignores.

## What lost

| Option | Why |
| --- | --- |
| The headers of all distributors | Four take over 1 kB, beside the media stream's |
| The subscriber ID in the request, which would also serve viewers without a manifest | An initiation has no forward secrecy, so a recording and a seized relay key would link subscribers to addresses |
| The hello for an unverified key of 72 bytes | A relay could read it |
| More redundancy between servers | Without the backbone's loss, the median falls from 416 to 413 ms (with video of 100 kbit/s) |
| A claim that does not wait for the request in flight to a roster node | By calculation about 10 ms, for three times the requests at the roster. Not built |

No hello or reply waits for a bundle or a send interval. Slices do, but the reply has the first keys.

## What stands in the way

- **Four round trips of the client:** QUIC, the session, the link and the hello. The link's initiation could travel in the session's URL, which would save about 70 ms. Its response could then reach a browser before the session is ready, which nobody has tested.
- **The wait for a second relay's answer,** 17 ms on average. Without it, a relay that answers first would get every joiner that tries it.
- **The keyframe** at a new link's 2 Mbit/s, and the clock proof, now arrive about as late as the reply. A faster admission alone gains little more.
- **Native viewers** start without a manifest, and still need the round trip for the header.
