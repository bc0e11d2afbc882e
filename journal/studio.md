# The studio page

**Problem.** Going live took Linux and ffmpeg, a guest took five processes, and the editor saw nothing of the audience.

## Structure

| Question | Decision | Why not otherwise |
| --- | --- | --- |
| Whose line does a guest call? | The publisher's own key has one | A second, reporter's credential doubles the set-up. The pass now also tells the guest's page that it leads to a broadcast |
| How is a running broadcast noticed? | The page starts as a standby, and asks after 2.5 s | A relay's greeting is not authenticated, and says nothing about a paused publisher. A wrong guess only shows the question while the standby goes live anyway |
| After it has the channel | It stops being a standby | A superseded standby would go on air again when the other ends, with nobody at the camera |
| After a reload | It stores its incarnation's number, and replaces exactly that one at once | Waiting for the roster's 1 s of silence takes half of the 2 s. An unconditional takeover would end a colleague's broadcast |
| The passphrase after a reload | A service worker holds the unlocked credential in memory, for 30 s after the last second of a broadcast | Browsers write `sessionStorage` and `window.name` to the disk, and a shared worker ends with its last tab. Only the disk outlasts a crash of the browser, so one click after that would store the credential without its passphrase |
| When is a question received? | Once the page has stored it. Until then it stays at its distributor | A receipt at the arrival lost up to 100 questions behind a full list at a reload |
| Where is a guest gated? | In the worker, before the decoder, by the guest's own timestamp | A gain in the audio graph would open on a jitter buffer that still holds speech from off air |
| Does the editor hear a guest who is off air? | Not while live | Echo cancellation attenuates the speaker and does not remove it |
| Mix-minus | Two captures: the microphone for the guest, and the microphone with the playout for the audience | |
| Rendition numbers | The highest is always 3 | Its viewers would otherwise change rendition whenever the middle one starts |

An estimate is at most twice the throughput, so following it lets a still picture shrink to 180 lines. The budget falls only if the encoders fill the estimate.

## The uplink at 15% loss

`node tests/measure-studio.js --loss 15`: 60 ms, 5 Mbit/s, Chromium with a 720p camera, measured at a player on a clean path for 12 to 15 s. Single runs on
four CPUs of a loaded machine. No run had a frozen picture.

| Change | Relays | Video at the player, kbit/s | Changes of relay |
| --- | --- | --- | --- |
| Four sessions, opened after 1 s of traffic | 2 | 413 | 4 in 30 s |
| Twelve such sessions | 1 | 879, still rising | |
| Eight sessions, opened at the start | 2 | 380 | 4 in 30 s |
| **The same, and the relay does not challenge each session** | 2 | 1,193 | None |

The first guesses were the host's load and the browser's throttling. The publisher's counters showed `failover_loss` instead. The relay answered each datagram of a
further session with a path challenge on that session, which the page does not read. Each challenge used a packet number, so the page saw most of its inbound packets
as lost, and left for the standby, whose idle link looked better. Calls had the same fault.

Reading the further sessions would not do: each challenge then gets a response, which is challenged again unless it takes the main session. Delaying every
challenge by a packet would slow each real change of address. So the relay changes its rule only after four addresses that never answered.

### The start, and the third rendition

Five traced runs of 25 s gave 722 to 1,120 kbit/s, with up to 2.6% frozen. In the two slow runs that were read, the link's first report had one spread train, and its
rate was 40 or 65 kB/s for 300 ms. `Bitrate` remembers its lowest rate for 30 s, so the encoders fell to 160 or 230 kbit/s for 15 s or more. A higher rate within the first 2 s
now refutes such a rate. Forgetting all rates of those 2 s made the estimate overshoot a token bucket.

The freezes followed the third rendition. With repair, 1.8 Mbit/s of media took 3.8 of the 5 Mbit/s, and arrivals paused for up to 0.7 s. From 10% loss on, the studio now stays at two.

## Firefox

Its H.264 encoder, on Linux with Firefox 153, ignores `bitrate` in every `bitrateMode` and `latencyMode`. The same moving picture at 320 × 180 gave 165 kbit/s at a
setting of 60, and 184 at 300. Only skipped pictures and a smaller size lower its rate, and a keyframe of 10 to 23 kB then takes longer than a freeze.

The host was not the cause of its frozen calls: on a quiet machine it was 0% frozen on a clean link, and over 80% at 15% loss. More sessions help, most likely
because the link cannot tell the browser's drops from the path's random loss, and so estimates more than the sessions carry. Calls at 15% loss, three runs each:

| Sessions | Machine | Video, kbit/s | Frozen | Late audio |
| --- | --- | --- | --- | --- |
| 8 | Quiet | 114, 313, 259 | 96%, 91%, 82% | 30%, 62%, 18% |
| 8, opened at the start | Quiet | 191, 169, 121 | 93%, 93%, 98% | 50%, 24%, 39% |
| 16, opened at the start | Quiet | 774, 178, 819 | 39%, 85%, 17% | 9%, 9%, 2% |
| **8, and 24 from 320 kbit/s on** | Loaded | 684, 787, 514 | 3%, 8%, 27% | 0%, 0%, 3% |

A studio in Firefox went from 70 to 81% frozen, in three quiet runs, to 36% in one loaded run. RTP as a carrier was still not built.

**That explanation was incomplete.** Firefox uses the system's libx264 with `rc_lookahead=40`, whatever `latencyMode`, `contentHint` or the profile says. So its video was 1.4 s behind
the sound, and was shown on arrival without a buffer. A change of size flushed 40 pictures at once, and then gave none for up to 3 s. A flush after each picture makes
each a keyframe. Its VP8 has no delay, so a call's page that sees eight pictures without an output asks the other party for VP8. A command does not answer, since MPEG-TS has no VP8.

Plain VP8 was 31 and 74% frozen. It spends the bits of skipped pictures on the next, which makes further ones skip, and starts each new bitrate with a keyframe of 27 kB. So it gets
timestamps without gaps, and four bitrates. Its first keyframe also stalled the audio for 1.5 s on one session, so a page with video opens the others at once.

**A shared screen** has 3 to 10 pictures a second, so the 40 held pictures delayed it far more, as a model that tested the pages found. An H.264 encoder that looks ahead now gets 30 a second of a screen.
With slides of 1600 × 1000 in Firefox 153, one run of 20 s each:

| Rendition | Delay before | After | kbit/s before | After |
| --- | --- | --- | --- | --- |
| Highest | 4.2 s | 1.4 s | 363 | 482 |
| Middle | 9.3 s | 1.4 s | 191 | 319 |
| Lowest | 14.0 s | 2.0 s | 33 | 95 |

The earlier rates lack the pictures that were still held. It costs three to ten times the encoder's CPU time, by the number of pictures. Nine further settings, among them `scalabilityMode`, `hardwareAcceleration` and `framerate`,
left the lookahead at 40 or were refused. `firefox.test.js` has the expected failure, and `lookahead.test.js` the frame rate.

## Results

[browser.md](../docs/browser.md) has today's figures. On 32 quiet cores with release builds, 20 s each, before Firefox had 24 sessions and before the changes to the start:

| | Three runs |
| --- | --- |
| A studio in Chromium at 15% loss | 1,189, 1,141, 1,176 kbit/s; 0%, 0%, 1.4% frozen |
| A call from Chromium at 15% loss | 576, 1,366, 1,319 kbit/s; 17%, 0%, 1.2% frozen; 1.4%, 0%, 0.9% of the audio late. A loaded run gave 881 kbit/s, 0% and 0% |
| 10,000 emulated viewers after a reload | The first picture 1.20 to 1.22 s after the click, and the last at 1.35 to 1.39 s |

The bad call ended with an estimate of 108 kbit/s. Why it fell was not traced. The emulated viewers have no loss or delay, and the spread among them is under 0.2 s.
The 1.2 s before the first are the page's: the key derivation, the handshakes and the registration. With the held key, six later runs had the first picture after 0.87 to 0.97 s, and the last after 1.01 to 1.11 s.
