# Calls in a browser

**Problem.** A source needed Linux, a Rust build and an ffmpeg pipeline. In a trial the call state machine ran unchanged as WebAssembly.

All figures are single runs of `node tests/measure-call.js` over 15 s, unless stated, on four virtual CPUs of a machine with a load of 60 to 160.
Two browsers, the path emulator and two debug relays shared those CPUs. A clean link with video showed audio gaps of 450 ms in that state, so small
differences mean nothing. The link's repair also changed between the first rows and the last.

## Structure

| Question | Decision | Why not otherwise |
| --- | --- | --- |
| Modules | One for each page: 489, 558 and 584 KB with gzip for the viewer, the source and the desk | A viewer would download ML-KEM's caller and Argon2 |
| Where audio runs | Worklet to worker, through moved ports | The page's thread is throttled in a background tab |
| Pictures | The worker asks the page for one from a `<video>` | `MediaStreamTrackProcessor` is not in every browser, and a still screen must answer keyframe requests |
| Format | The frames of an MPEG-TS input, with Opus and H.264 | VP8 or AV1 would not reach the command's output |
| Concealment | Periods repeated in the worklet, and an empty Opus frame for the decoder's state | Asking the decoder in time would cost a round trip between threads for each late packet |
| The desk's state | The command's credential and invite list formats, in one IndexedDB record | `localStorage` does not say when a revocation is on disk |
| Files | Offered, and sent only when accepted | A source's page must store nothing unasked |

## The uplink under loss

Each party has 15% loss both ways and a round trip of 60 ms. "Late" is audio that has not arrived 400 ms after its first sample. These rows count a picture
as frozen from three times the mean interval on, which understates it at a low frame rate. The script now uses 200 ms.

| Sessions | Browser | Video, kbit/s | Frozen | Late audio |
| --- | --- | --- | --- | --- |
| One | Chromium | 59, 302, 165 | 17%, 1%, 20% | 17%, 4%, 13% |
| Four, in turn | Chromium | 815, 437, 877 | 25%, 14%, 11% | 14%, 8%, 14% |
| The same, `outgoingMaxAge` 25 ms instead of 100 | Chromium | 565 | 37% | 27% |
| Eight, in turn | Chromium | 1,115 | 21% | 16% |
| **Four, the one with the fewest pending writes** | Chromium | 357, 1,318, 486 | 4%, 4%, 3% | 8%, 9%, 5% |
| The same, and no picture while all are held back | Chromium | 870 | 14% | 8% |
| One | Firefox, plain picture | 18 | 61% | 26% |
| **Four, the fewest pending** | Firefox, plain picture | 58 | 42% | 3% |

The further sessions only send. The relay challenges each of their datagrams as a possible new address, and the page ignores that, so the link never moves.
That seemed to need no change of the relay, but the page [counted each challenge as lost](studio.md#the-uplink-at-15-loss), which affects all rows here. The link still yields on a full path: behind 600 kbit/s, the video took
259 kbit/s, with no late audio and no freeze.

Several sessions [meet the bounds](../docs/browser.md) in both browsers, once Firefox's encoder is [worked around](studio.md#firefox). On a starved CPU they do not: Firefox was then 11 to 100% frozen.

## RTP as a carrier

`experiments/rtp-carrier.patch` sends the source's datagrams as the payloads of six silent audio senders, to a bridge beside the relays. The link protocol is unchanged.
The path's loss applies behind the bridge, so the browser sees none of it; a bare probe had shown that it does not throttle audio. Three alternating runs of 30 s, on four idle cores with release builds:

| Source and path | Carrier | Video, kbit/s | Capture to playout: median; p95, ms | Late audio; frozen |
| --- | --- | --- | --- | --- |
| Chromium, 15% loss | 8 sessions | 985, 942, 1,378 | 275 to 308; 293 to 341 | None |
| | RTP | 1,476, 1,499, 1,499 | 136 to 180; 193 to 203 | None |
| Firefox, 15% loss | 24 sessions | 642, 642, 642 | 156 to 207; 240 to 273 | None |
| | RTP | 644, 641, 640 | 173 to 187; 189 to 236 | None |
| Chromium, an uplink of 600 kbit/s | 8 sessions | 268, 257, 245 | 256 to 274; 267 to 336 | 0.6% and 0.7% in one run |
| | RTP | 291, 240, 297 | 159 to 196; 174 to 207 | None |

RTP is better in Chromium, by about 100 ms and a third of the video. Firefox's rate is its encoder's limit. **The sessions stay**, because they meet every bound. RTP needs ICE, DTLS and SRTP in every relay,
a second handshake before the first picture, which these runs made before the call, and a use of the browser that it may come to forbid. It is the next step if the delay under loss must fall.

With `max-bundle`, Firefox delivered almost nothing through the bridge, probably because it offers five of the six senders as `bundle-only`. `max-compat` works.

## Keyframes

Audio is delivered in order behind video. With a detailed picture, Firefox made keyframes of 15 kB at 80 kbit/s.

| Rule | Firefox, late audio | Chromium, video kbit/s |
| --- | --- | --- |
| None | 45% | 357 to 1,318 |
| Halve the picture until every keyframe takes 0.4 s | 3% | 115, 127 |
| **The same, but only after a keyframe of over 0.8 s** | 18% | 317 to 667 |

The strict rule kept Chromium's picture too small to fill its bitrate, and the estimate grows only with the throughput. Periodic keyframes were a wrong
guess for Chromium's late audio: they have 10 kB, once in 10 s.

## Files beside audio

A file of 17 kB took 55 s in a loaded browser. The pacer halved its rate at every slow round trip. Simulated on a link of 2 Mbit/s, three seeds:

| Rule | kbit/s at 60 ms of jitter | The audio's p99 delay, ms | kbit/s at 150 ms |
| --- | --- | --- | --- |
| Before | 2 to 106 | 120 to 140 | 2 to 4 |
| The lesser of two round trips | 4 to 265 | 120 to 140 | 4 to 12 |
| Allow twice the jitter | 1,176 to 1,386 | 680 to 700 | 833 to 1,166 |
| **The same, growing by 3% within the allowance** | 560 to 1,050 | 140 to 180 | 8 to 12 |

[A later pacer](reliable-call-data.md#the-pacer) replaced these rules. Between two pages on loopback, on a busy machine, the old one gave a file 7.5 Mbit/s, with 1.2% of the audio late and 311 ms
to playout. The new one gave 5.0 Mbit/s, 0% and 177 ms, in one run each. From the command, which sends no audio, 1 GB took 187 s: the chat's window of 512 KiB allows about 40 Mbit/s.

## Firefox

Its page froze in 4 of 6 test runs, with the main thread waiting on a lock. After the page stopped reading `AudioContext.outputLatency`, 5 of 5 passed.
A small page that only read it did not freeze clearly, so the cause is likely and not proven. Firefox runs no audio graph without an output device, so its test starts PulseAudio.
