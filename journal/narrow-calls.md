# Calls on narrow and lossy links

Against WebRTC, an audio call won only on wide links with random loss, at three times the rate. It took 104 kbit/s on a clean link and
300 at 15% loss, and delivered nothing at 96 kbit/s. [The record of 0.4.0](release-figures.md#calls-against-webrtc) has the comparison.
The figures here are from `crates/client/tests/calls/bad_links.rs`: five simulated calls, with both parties on the bad link.

## First steps

| Missing at 400 ms, unless stated | Compact packet alone | With all steps |
| --- | --- | --- |
| 15% loss: the rate | 165 kbit/s | 113 kbit/s |
| 20% loss in bursts of 60 ms | 17% | 5% |
| 64 kbit/s, 5% loss, Opus at 16 kbit/s | 11% | 1.3%, and 0.3 to 0.5% at the advised 12 kbit/s |
| 96 kbit/s, likewise, at 250 ms | 1.6% | 0.3 to 0.5% |

1. **One seal for a bundle's audio** ([format](../docs/protocol-e2ee.md)). It is still a frame of a bundle, so relays need no second
   forwarding path, and audio keeps its order relative to video and data. A body type of its own, as first specified, would have needed both.
2. **Less control traffic.** Reports ride on audio packets, audio packets are each other's challenges, CallStatus is sent on a change, and a
   standby link is pinged after 1.5 s. At 64 kbit/s, the pings and repeated requests that loss triggers were a main cause of the queue.
3. **The path's rate.** Audio never fills the pacer, so the controller knew no rate, and sized repair by loss alone. The queue's drops then
   confirmed the loss. Now the copies of a packet are the train that measures the path, and repair gets only what is left of it.
4. **Copies or repeats.** A copy in its own datagram costs no delay. A repeat inside a later datagram saves headers and outlasts a burst.
   The receiver detects runs of losses, since the sender's view oscillated as soon as the repeats worked.
5. **Longer packets, then a lower bitrate.** A packet lasts up to 60 ms if that leaves room for a repeat. `AudioBitrate` advises the rest.
   Its steps are few and rise only after 20 s, because a change restarts the encoder of `--input-command`.
6. **Queues.** A link drains a queue only if its own packets arrive at about the path's rate. A download's queue would not shrink, so
   behind that the receiver skips a lost packet at once.

Sizes and times depend on the padded length and the path, never on the speech: a test compares the datagrams of silence and of speech.

## Failed attempts

- Repeats instead of copies at 96 and 112 kbit/s lost more.
- Combining new packets into one datagram added 75 ms.
- Stretching bundles when a queue appears delayed more audio than it saved.
- With bursts of data the audio's repair credit was spent when it was needed, so a link with data uses the general rule.
- Two copies at most, whatever the packets' interval, raised the p99 delay through a busy relay from 200 to 310 ms.
- A relay that waited for a standby reporter's slow pings kept a source for 2.5 s after that reporter was blocked. Unanswered media now ends the wait.

## Parities

A repeat of each packet filled 87% of 64 kbit/s, needed packets of 60 ms, and left no room for the repair of a double loss. A parity
has the length of a repeat and repairs any one of its packets. The rows have 20 to 40 calls; equal settings differ by about 0.1 points.

| 64 kbit/s, 5% loss | Missing at 400 ms |
| --- | --- |
| Repeats, 60 ms | 0.8 to 1.1% |
| Requests alone, 40 ms; with answers of two copies | 2.1%; 1.6% |
| A parity of two in every packet, 60 ms | 0.3 to 0.4% |
| The same at 40 ms, which overfills the link | 4% |
| A parity of three in every second packet, 40 ms | 0.3 to 0.4% |
| The same, and each answer in its own datagram | 0.24% |
| **The same, with templates** (a parity of four: 0.24%) | 0.15% |

At 96 kbit/s, making the copy a parity of the last two packets cost no byte, and lowered the share at 250 ms from 0.20 to 0.03%.
Under bursts, parities saved rate only with more loss: 5.3% at 207 kbit/s, 6.4% at 190, 7.5% at 161 and 10.2% at 132. So four repeats stay.

**A clean link** took 53.6 kbit/s. A template replaces 7 bytes of codec parameters and times in each packet (52.1). A standby pinged twice for
each answer, and asked for four copies of it (51.7). A template that can change needs a protocol against stale acknowledgements, so it is fixed for a session.

## Setup

Until its second report, a link behaved like a wide one: two links each repeated their first messages every 40 ms, which alone is more than 64 kbit/s.
The source then sent a new `Hello` of 1.3 kB every 400 ms, each with a reply, and left the path when no answer came. Now no timer repeats within a round trip
until the rate is known, any report's train counts, and a retry waits for the handshake's transmission. In 20 runs of 30 calls, the slowest setup fell from 5.5 to 2.7 s.

## After an outage

The feeds sent up to a second of late audio, each move replayed more, and a `Hello` left on a new link that did not yet know that it was narrow, which started
a new session. A narrow link now skips that backlog, and replays 150 ms. The slowest of 45 simulated calls without jitter recovers in 0.8 s. With 2 ms of jitter, 4 of 64
take 1.4 to 1.9 s, and 1 of 5 real ones took 1.3 s. In one trace, the source had replaced its link, and the reporter sent to a relay that forwarded nothing until its next timeout. Skipping only audio older than
250 ms or 450 ms left 1.3 s. The drain of a link's own queue changed nothing in these runs. With 5% loss as well, recovery still took up to 2 s before the last of these changes.

### The remaining causes

The sweep has 180 simulated calls, with outages of 2.7 to 4.5 s and 2 ms of jitter. Each row adds to the one before.

| Recovery in ms | p90 | Slowest |
| --- | --- | --- |
| Before | 920 | 1,520 |
| Signals wait for an acknowledgement, and then form one batch. Ten blocks had each needed a request and two copies, several times | 480 | 1,400 |
| An old link gets a round trip to answer before a second link to its relay is used. Their proposals had crossed, and replaced each other's bridge | 200 | 920 |

Real calls still took up to 1.8 s (7 of 36 took 1 s or more). The SDK changes its port 1.5 s into an outage, which the simulation lacked: the relay sent its
backlog to the closed port, and the challenge of the new one waited behind that. The link now counts as silent until the new port is validated, and then gives up the
audio of the outage. With that change of port, the slowest simulated call took 500 ms. Of 18 real calls on a saturated machine, 17 took at most 0.4 s and one 1.2 s.

No gain: fewer copies of pings, limiting the answers to media requests, staying on the path for 600 ms, leaving a path at `Unbridged`, and a backoff of the
reporter's moves (2.2 s at worst). A probe timer that waits for the transmission helped the sweep at first, but delayed the video after a dip to 60 kbit/s, and was removed.
With 5% loss as well, a tenth of the calls still took over 1 s, and the slowest 1.6 s, before the change for the port.
With that change, 47 of 200 such calls take over 1 s, and the slowest 2 s. In the one whose trace was read, the audio was back at once, but 0.4 to 0.7 s late, and the outage's losses made the call
change its relay five times. Keeping the path for 2 s after an outage left 33 to 45 of 200, with single calls of 2.2 to 3.3 s, and was not kept.

## Beside a download

CUBIC keeps the queue at its limit, which then drops 15% of the audio in runs of one or two. A parity of the two previous packets repairs most of that.
The rest was not loss: the bound on a frame's age includes the other direction's delay and 9% for the clock's rate, so with 0.9 s each way it
exceeds the window of 2 s. Real processes on a busy machine lost 1 to 4% with a window of 4 s, and 6 to 10% with 2 s. The window is a promise, so it stays. Stating the
age in units of 2 ms instead of 16 gains 12 ms, which may matter at that edge: two runs then lost 3.2 and 4.8%. Longer packets made it worse (18% at 60 ms, 46% at 100 ms), as did taking a download's queue for the link's own.

An echo waits up to 40 ms for the next packet, and was rounded up to 16 ms. Both counted as age. A packet now states them, which lowers the median bound from 1.84
to 1.82 s. Repaired packets lie so close to the window that this matters. Real calls of 30 s:

| | Calls | Missing at 1,200 ms |
| --- | --- | --- |
| Before | 12 | 3.8% |
| With the echo's lead | 12 | 2.4% |
| **The same, and parities continue for 20 s after the last loss** | 24 | 1.8% |
| With the lead, and parities behind any long queue | 8 | 1.5%, but simulated calls lost 5% where no packet was dropped before, and some did not recover from outages |
| The same with probes every 2 s; and with a plain repeat of the second packet before | 8 each | 2.4%; 3.2% |
| Without the lead, waiting 200 ms for a parity instead of 90 | 6 | 6.8% |

The rest of the bound is the other direction's queue, which no end-to-end evidence can bypass, and the margin for clock rates.

With 10% of random loss beside queues of 0.75 s, a simulated call gets 12% of its audio (`repaired_audio_stays_fresh_if_both_parties_are_behind_downloads`, expected to fail), and 96% with queues of 0.66 s.
Bounding a packet's length by the smoothed round trip gave 57%, but a narrow call then got only 77% after an outage. Doing so only above 320 kbit/s gave 36%. Neither was kept.

## Video and data beside audio

- **Probes.** A token bucket passes short trains at any rate, so a probe quadrupled its rate, and the audio waited behind the excess every two seconds. Over TCP
  at 500 kbit/s, 12 runs had stalls of up to 1.4 s and 1,479 frames of 1,500 at worst. Near the last limit a probe now exceeds what arrives by a quarter: 1,497 at worst in 14 runs.
  Viewers keep the fast probe, because P5 needs it and it delays only them.
- **Transfers** grew until they saw their own queue. They now stay within 70% of the links' measured rate, less the live media. The audio's p99 delay fell from 220 to 100 ms at
  300 kbit/s, where the file gets 115 kbit/s instead of 147, and from 200 to 160 ms at 2 Mbit/s. At 150 kbit/s with jitter, one of five calls had lost 40 frames, and none of ten does.
  A fixed limit kept one transfer at 56 kbit/s of 2,000, because jitter spreads trains and a link that is never filled measures no more. So it grows slowly, and ends at 20 ms of jitter.
- **Failed:** taking the delay at the lowest rate as a transfer's baseline gave it 130 to 820 kbit/s under 150 ms of jitter, but delayed the audio by up to 940 ms. With the limit above it got 19 to 228.

## Distant parties

With round trips of 0.85 s to the relays, 88% of the audio was stale, although the bound on its age should hold up to 0.917 s (2 s × 11/12, halved). A link counts its round trip beyond 600 ms as a queue,
and a queue lengthened the packets to eight frames. The first frame's wait counts as age, so only the single frame that followed each such packet was accepted.

| Both parties' round trip, loss | Lost before | Change | Lost after |
| --- | --- | --- | --- |
| 850 and 880 ms, 0% | 88% | A packet is no longer than the distance leaves of the window | 0% |
| 800 ms, 8% | 4% | A wide path keeps its trailing parities, instead of a download's one | 0.2% |
| 700 ms, 8% | 4%, and 1% with the above | From 650 ms on nothing waits for a request, whose answer made the 18 frames behind it stale | 0.2% |

At 880 ms with 8% loss 1.2% are lost, and at 900 ms 99%. Only a longer window or a lower tolerance of clock rates would move that limit. Bounding the packet by the
smoothed round trip instead of the lowest kept a narrow call from recovering after an outage: it needs long packets to drain its queue.

## Video behind a token bucket

The known issue understated this. Each cell is the audio that is lost, and that is lost or over 400 ms late, in simulated calls of 40 s with video both ways.
The fixed encoder sends 600 kbit/s and pads the audio to 160 bytes. The other one starts at 250 kbit/s and follows both events, as a page does.

| kbit/s, bucket, queue | Fixed, before (12 calls) | After (24) | Following, before (6) | After (24) |
| --- | --- | --- | --- | --- |
| 128, 3 kB, 0.3 s | 5.3%, 18% | 4.7%, 10% | 1.0%, 5.0% | 0.6%, 4.2% |
| 128, 3 kB, 1 s | 42%, 77% | 7.3%, 19% | 3.3%, 10% | 2.0%, 5.9% |
| 128, none, 0.3 s | 0.8%, 2.4% | 0.6%, 1.7% | 0%, 3.9% | 0%, 1.1% |
| 200, 3 kB, 0.3 s | 1.6%, 6.3% | **3.0%**, 6.4% | 0.1%, 4.3% | **0.8%**, 4.6% |
| 200, 16 kB, 0.3 s | 9.5%, 35% | 3.2%, 12% | 3.0%, 10% | 1.4%, 7.4% |
| 400, 3 kB, 0.3 s | 1.4%, 2.5% | 0.5%, 1.8% | 0%, 1.7% | 0%, 1.4% |
| 128, 32 kB, 2.3 s | 86%, 93% | 43%, 56% | 13%, 22% | 2.5%, 12% |

| Cause | Change | Its own gain, with the fixed encoder |
| --- | --- | --- |
| Each probe passed the bucket at any rate, and then filled the queue for 0.7 s | After a probe has met the same rate again, the next stay at 1.25 times that until they have outlasted the bucket | Late on 200, 16 kB: 35 to 17% |
| Reports waited behind the other direction's video, so a link sent video for 3 s without one | New video stops after 550 ms plus a round trip without a report | Lost on 128, 1 s: 36 to 21% |
| Audio takes 70% of the link, so a full queue needed 9 s to drain, and was stale throughout | The link paces at 30% for as long as the queue that its video left | Lost on 128, 1 s: 36 to 19%. It loses audio that would only have been late, as in the bold cells |
| After a move, the new relay sent all video to a link that it knew to be narrow | It probes first | Lost on 128, 1 s: 38 to 23% |
| A first keyframe is sent alone, and on a link with video in the other direction its report took 500 ms. All audio waited for that, also on wide links | A ping follows it | Late by 200 ms in the 2 s after a camera starts: 1.6 to 0% |

Not kept:

- Forbidding every change of relay changed little, so the moves follow from the queue and do not cause it.
- A relay that always probes before the video lost 7% instead of 38% on 128, 1 s, but would delay every first picture.
- Reports every 120 ms throughout new video made `Bitrate` meet a shaper's rate later, at 505 of 500 kbit/s after 8 s.
- The first stop for lack of reports also fired during that wait for a keyframe's report, and on a link that an earlier feed had used. 13 of 200 calls then lost frames in 20 drains. Two do now, at a transit.

## The scenario

`narrow-calls` (30 calls on 64 and 112 kbit/s, with a relay's death) passed on 20 fresh seeds before the last two sections' changes, and on 20 others after them. The worst
setups took 2,644 and 2,962 ms of the permitted 3,000, so that bound has little margin.

## Open

- Relays forward in order, so a packet that one hop repairs delays those behind it on both. Forwarding out of order is not built.
- A call starts its video at an assumed 2 Mbit/s, and a bucket hides the limit until the queue is full. What a party has learned about its own link is lost at each move, because every link measures for itself.
- A publisher whose own uplink is narrow changes its relay about every 6 s, and each new link probes anew.
- Bursts take about 200 kbit/s.
- Two copies instead of three cost delay: on the busy night's links, the p99 of audio calls was about 220 ms instead of 160. That was not measured again with parities.
- A relay needed the same CPU time for an audio call as before the compact packet: 0.42 against 0.41 cores for 300 calls.
- A frame longer than `max_audio_length` doubles the padding, and an encoder that sends nothing in silence shows the silence.
