# Questions, timed text and the audience's totals

An editor saw nothing of the audience, and subscribers could neither ask nor read captions. Whatever fixes that must cost the publisher the
same at any size, since its link is the scarcest. [The manual](../docs/audience.md) and [the protocol](../docs/protocol-e2ee.md#timed-text) have the result.
Options without numbers were judged on paper.

## Questions

| Decision | Chosen | Lost, and why |
| --- | --- | --- |
| Path | A message of the viewer's session with its distributor. That proves the ticket, ends with a removal, and relays already route it | Three messages of their own, as wire version 4 had reserved: they would repeat the routing, and need their own proof of the ticket |
| Recipient | The exchange key of the publisher's credential | The incarnation's key is forward secret, but a reload of the studio would make the whole queue unreadable. Outside a distributor the ciphertext is inside sessions anyway |
| A crowd | Each relay drops questions above a rate, and askers back off | A random delay by audience size makes a lone asker wait. Credit as for hellos queues 24 MB at relays, for text that the publisher takes an hour to pull |
| The receipt | Sent on the session's route and as a leaf signal | Polling costs the embedded distributor a message for each queued asker |
| Muting | The publisher answers `muted` when it pulls | A list at the distributors needs its own synchronization, to save one pull in 10 s |

The relays' limit is what protects the broadcast. With 300 askers at an embedded distributor behind 500 kbit/s, the longest join of two seeds took
4,452 ms without it, and under 1,500 ms with it: questions and hellos share a flow.

`sim scenarios/question-flood.toml` has every viewer send 300 characters in one instant, while 50 viewers a second join. Each row is one run,
which ends 16 s after the questions. The publisher has 5 Mbit/s. P1 to P5 held in all of them.

| Audience | Delivered | Delay p99 | Longest join | Uplink, whole run | Received, queued, still sending |
| --- | --- | --- | --- | --- | --- |
| 40,000, two distributors, no questions | 100% | 326 ms | 974 ms | 404 kbit/s | |
| The same with questions | 100% | 336 ms | 992 ms | 413 kbit/s | 155, 35,529, 5,014 |
| 6,000, embedded distributor, no questions | 100% | 314 ms | 451 ms | 831 kbit/s | |
| The same with questions | 100% | 312 ms | 468 ms | 864 kbit/s | 155, 742, 5,861 |

The median delay of the large run was 120 ms with questions and 108 ms without, which looked like their cost. With 300 viewers, two of six seeds show the same
step and four none, and the same two show it if questions are open and nobody asks. So the flood is not the cause; what is was not traced.
The large run takes the simulator 13 minutes and 3.2 GB.

## Timed text

It rides in the extensions of audio or data frames, as [wire version 4](wire-version-4.md) planned. A track of its own would show relays every cue, and
programs of 0.3.0 would get frames of an unknown kind. A cached, separately sealed notice would need its own keys, nonces and freshness.

A title must arrive before any frame, so text without audio takes an empty data frame, the carrier. Three things had to learn to ignore it:
the publisher's delivery totals, the viewer's state (rising frame counts meant "connecting"), and `status`, which called a waiting channel
live. The first remedy for `status` stopped the repeats 10 s after the input, which left joiners in a pause without a title. It now also reads the input's age
that the publisher reports to the roster. A lost carrier still counts in a viewer's `Gap`, because nobody can know what a lost frame was.

The planned language tag was dropped: no client had a use for it, and a value can get more fields.

`fasrt` parses WebVTT, because it follows the standard's algorithm and has its character references. That algorithm skips malformed cues
silently, so a SubRip file would give no caption and no error. Each block is therefore parsed alone, which also suits a pipe.
Random edits of valid files found that it overflows on hours of 13 digits and more, so times are limited first; 6.7 million further inputs caused no panic.

## Totals

| Option | Why not |
| --- | --- |
| Distributors count their sessions | Those include viewers that crashed, and say nothing of renditions |
| Viewers report their state | It shows a stalled decoder, but a stalled publisher would trigger a message from every viewer at the worst time |
| Relays report unasked | It costs every stream, although most publishers of a large test never read it |
| Relays answer a request that follows the stream | Chosen. A relay answers only its source, so nothing is counted twice on two paths, and no request can loop |

At the end of the large run, the publisher counted 40,674 viewers, where 40,704 had joined and 37 were removed. The totals lag by a second for each hop.

## OBS over SRT

ffmpeg's `data` format passes the bytes on without probing or multiplexing them again. ffmpeg 5.1 exits with 0 when the sender disconnects,
which would end the broadcast, hence the recipe's `false`. It has no way to read the passphrase from a file.
