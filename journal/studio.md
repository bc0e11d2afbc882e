# The studio page

**Problem.** Going live took Linux and ffmpeg, a guest took five processes, and the editor saw nothing of the audience.

## Structure

| Question | Decision | Why not otherwise |
| --- | --- | --- |
| Whose line does a guest call? | The publisher's own key has one | A second, reporter's credential doubles the set-up. The pass now also tells the guest's page that it leads to a broadcast |
| How is a running broadcast noticed? | The page starts as a standby, and asks after 2.5 s | A relay's greeting is not authenticated, and says nothing about a paused publisher. A wrong guess only shows the question while the standby goes live anyway |
| After it has the channel | It stops being a standby | A superseded standby would go on air again when the other ends, with nobody at the camera |
| After a reload | It stores its incarnation's number, and replaces exactly that one at once | Waiting for the roster's 1 s of silence takes half of the 2 s. An unconditional takeover would end a colleague's broadcast |
| The passphrase after a reload | It is asked again, and its button goes live | What outlasts a crash is on the disk, so a true single click would store the credential without its passphrase |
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

## Results

On 32 quiet cores with release builds, 20 s each, before Firefox had 24 sessions:

| | Three runs |
| --- | --- |
| A studio in Chromium at 15% loss | 1,189, 1,141, 1,176 kbit/s; 0%, 0%, 1.4% frozen |
| A call from Chromium at 15% loss | 576, 1,366, 1,319 kbit/s; 17%, 0%, 1.2% frozen; 1.4%, 0%, 0.9% of the audio late. A loaded run gave 881 kbit/s, 0% and 0% |
| 10,000 emulated viewers after a reload | The first picture 1.20 to 1.22 s after the click, and the last at 1.35 to 1.39 s |

The bad call ended with an estimate of 108 kbit/s. Why it fell was not traced. The emulated viewers have no loss or delay, and the spread among them is under 0.2 s.
The 1.2 s before the first are the page's: the key derivation, the handshakes and the registration.
