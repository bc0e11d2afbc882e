# Calls on narrow and lossy links

Against WebRTC, an audio call won only on wide links with random loss, at three times the rate. It took 104 kbit/s on a clean link and
300 at 15% loss, and delivered nothing at 96 kbit/s. [performance.md](../docs/performance.md#calls-against-webrtc) has today's comparison.
The figures here are from `crates/client/tests/calls/bad_links.rs`: five simulated calls, with both parties on the bad link.

## Steps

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

## Open

- Relays forward in order, so a packet that one hop repairs delays those behind it on both. Forwarding out of order is not built.
- A whole repeat of each packet barely fits 64 kbit/s. Parity over several packets, or stateful header compression, would need less.
- Bursts take 210 kbit/s, against a target of 130. A clean link takes 54, against 52.
- Two copies instead of three cost delay: on the busy night's links, the p99 of audio calls is about 220 ms instead of 160.
- A relay needs the same CPU time for an audio call as before: 0.42 against 0.41 cores for 300 calls.
- Beside a download, 7% of the audio misses 1,200 ms, against a target of 3%.
- At 64 kbit/s with 5% loss, a call's setup takes up to 5.5 s. The cause is not traced.
- A frame longer than `max_audio_length` doubles the padding, and an encoder that sends nothing in silence shows the silence.
