# The promise check of release 0.4.0

This check is model-made: a language model that wrote none of the code worked from the documents and the real commands. It is no outside
audit. [Earlier checks](review-promises.md) had no key distributors, browsers, enrolled relays or membership service.

It was made twice. The harness of the first check was never committed, so another model wrote [`tests/promises`](../tests/promises/README.md) for
[the second](#the-second-check), which followed the last fixes. The sections before that one describe the first.

## What is promised

The list of `308416a` still applies. These are P1 to P5, and what the documents have added since.

| Source | Promise | Result |
| --- | --- | --- |
| P1 | No plaintext or frame key in a relay's memory, disk or traffic. Also none in a roster node or a distributor, and no names | Held |
| P2 | No key and nonce pair twice, also across restarts | Held in a sample |
| P3 | No frame later than 3 s after `subscriber remove`, a lapse or a replaced link, also if a distributor or the publisher is cut off from the roster | Held |
| P4 | Each frame once, in order and unaltered, also across a viewer's restart. None older than 10 s, or 2 s in a call | Held |
| P5 | 99% of the frames, and joins and resumptions within 3 s | Held, except on [saturated CPUs](#runs) |
| Roster | A removal survives an old or empty disk on the second of the two nodes that stored it | Held |
| Distributors | Viewers survive the loss of one or of all. A revoked one exits with 4. A ticket has three devices | Held |
| Enrollment | Viewers fail over from an enrolled relay. No publisher or call party sends it a packet. It exits with 4 when revoked | Held |
| Membership | The newest event decides, in any order, at any instance. A lapse wins a tie. Old links stay void. A removal counts as a lapse. A refusal changes nothing | Held |
| Audience | A question or a caption arrives once, through the loss of a distributor or a relay | Held |
| Player, studio | P1, P3, P4 and P5 in a browser | Held |
| Call page, desk | No picture before the answer. Text arrives once and in order, and "Delivered" means that the file is whole | Held |
| Inputs | Nothing from before the answer, or meant for an earlier caller, is sent. The encoder runs only during the call | Find 3 |
| Files, data and text | They arrive whole and in order through outages of under 15 s, or the exit code is not 0 | Finds 1, 2, 4, 5, 9, 11 to 15 and 17 |
| `publish` | Test data replaces no real publisher | Finds 6 and 10 |
| Reports | `status`, `subscriber list` and `missing_frame_count` are true | Finds 7 and 8 |
| MPEG-TS | Valid streams of any encoder arrive unchanged. After damage or a join, only correct pictures are written | Find 12 |

## Method

Four listed and two enrolled relays, three roster nodes and two distributors each had a network namespace. Every client's packets, the
publisher's too, crossed a path with 20 ms and the stated loss in each direction. It also added altered copies of 0.5% of the datagrams, and replayed
0.5% after up to 11 s. Every frame carried a marker, its sender's run, an index and its capture time. Encoders logged what they wrote, and each receiver's output was recorded.

| Profile | Clients |
| --- | --- |
| Native | `publish`, 14 steady viewers, a call with audio, video and data, a second line that receives files, and two membership instances |
| Players | MPEG-TS with the mark in an SEI, for players in Chromium and Firefox. A probe recorded what each page gave its decoder |
| Pages | A studio with native viewers, and a call between a source's page and a desk with text and files. A probe marked each encoded picture |

A seed orders about 50 faults. They kill, pause, cut off and restart the busiest relay, the ingest relay, a call's relay, an enrolled relay, roster nodes, distributors,
the publisher, viewers, call parties and the browser. Others cut single paths, restore old and empty roster disks, and stop all nodes of a role. **During every fault
one subscriber is removed and another joins.** After it, removed tickets try again, and `status` is compared with the record.

- **P1.** The search covers every packet at the router, the nodes' files and logs, and their memory at every eighth fault. For keys it needs no hook: it tries each
  16 bytes of the publisher's memory as a base key on ciphertext from the relays' memory, and looks in all nodes for those that reveal the marker. A call's keys are the AES schedules that both parties hold.
- **P2.** Among the relays' ciphertexts that those keys open, no key and nonce has two tags, and no key belongs to two runs of the publisher.
- **P5** counts every frame that was sent, not only those that arrive. A fault that stops a roster majority, all relays, all distributors or the client itself is timed from its end.
- **Each check can fail.** The checker found all 19 violations that were added to a record. The same searches find the marker and the keys in clients, and a marked datagram in the capture.

## Runs

All processes of a run, and the recorder, shared three CPUs of a busy virtual machine. Times are the worst of the run.

| Commit | Profile, loss | Faults | Frames | Last frame after a removal | Join | Wait after a fault | Frames missing | P5 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bc77adf5` | Native, 20%, full listed relays | 51 | 651,885 | 1.93 s | 1.34 s | 1.78 s | 0.08% | Held |
| `42938663` | Pages, 10% | 43 | 130,506 | 1.65 s | 2.22 s | 2.71 s | Not counted | Held |
| `4683fd2c` | Native, 20% | 51 | 643,155 | 1.62 s | 1.34 s | 1.27 s | 0.06% | Held |
| `4683fd2c` | Players, 15% | 36 | 115,122 | 2.00 s | 2.07 s | 2.44 s | 0.45% | Held |

**Five earlier runs missed P5.** In each, a second run or other cases ran on the same three CPUs, or the browsers alone filled them. The cause of the
misses is inferred from that, and from the clean repetitions; it was not traced. None showed a violation of P1 or P3, or a repeated or altered frame.

| Commit | Profile | Misses |
| --- | --- | --- |
| `bc77adf5` | Native, beside the next run | A call lacked video for 4.6 s and lost 3.7%. 150 of its frames were recorded up to 3.0 s old, when the recorder itself stalled for 2.4 s |
| `bc77adf5` | Players, twice | Joins of up to 6.3 s and 5.5 s, with 1 to 2 s for loading the page. Waits of up to 5.5 s, and 3.2% of a page's pictures missing |
| `bc77adf5` | Pages | All viewers lacked video for 4.9 s once. Its pictures had no marks yet, so P3 and P4 were not judged |
| `42938663` | Players | The harness leaked pages, until one needed 36 s to load and players stalled for up to 62 s |

The harness changed in three ways after those runs, each of which makes it more lenient:

- A player's join is timed from the end of its loading, which took at most 0.65 s in the run of `4683fd2c`.
- After a browser was stopped for 12 s, its pages decoded 17 pictures that were 12 to 13 s old. All were captured in the 0.75 s before the stop, and none during it, so
  they had presumably been accepted in time, and waited for playback. Such pictures no longer count as stale.
- Firefox's console messages about failed WebSockets no longer count as script errors.

## The attempt to break inputs and reports

It took 31 minutes after the first fixes, and found 10 to 16. The others come from a first pass before those. The two had 172 transfers with a random input, direction and fault while relays restarted, 35 unusual inputs, 25
unusual files, and 42 streams of ffmpeg and GStreamer. Six of those were also repacketized in six ways, and ten were damaged in six.

| | Find | State |
| --- | --- | --- |
| 1 | A line of `--text-input` from before the answer was dropped with exit code 0 | Fixed |
| 2 | `--send-file` confirmed a mix of two versions of a file that changed, half of one that grew, and none of a file in `/proc` | Fixed |
| 3 | The start of a line that was written during one call went to the next caller | Fixed |
| 4 | Text went at one line in each round trip | Fixed |
| 5 | Text kept its byte-order mark | Fixed |
| 6 | Test data replaced a publisher that was stopped, or reached only a minority of the roster | Fixed |
| 7 | A `status` that reached no relay called a playing channel `no-relay`, with 0 viewers | Fixed |
| 8 | An ended broadcast was `no-relay` for 3 s | Fixed |
| 9 | A file that started between keyframes lost all 138 pictures, with exit code 0 and no warning | Fixed |
| 10 | Test data replaces a publisher that is cut off while the roster restarts | Fixed |
| 11 | `call dial --send-file` never ended once the listener was killed | Fixed |
| 12 | The fix of 9 gave exit code 2 for joined segments, although all arrived | Fixed |
| 13 | `--duration` truncated an undeclared pipe into `publish`, with exit code 0 | [Kept](bug-open-input-faults.md), since the flag asks for it |
| 14 | Received text was confirmed, and then dropped because standard error was not read | Fixed: the receiver exits with 3 |
| 15 | Find 2 again, for `--input - < FILE` | Fixed |
| 16 | The threat model said that a stopped call drops its waiting datagrams, which holds only for media | Corrected there |
| 17 | If the publisher and the distributors lose the roster together, viewers never get the last 6 to 18 frames before the pause (5 of 8 runs). They report them as missing, but `publish --input-mode file` exits with 0 | Fixed |

## Not checked

- Scale, zones, renditions of native publishers, narrow links for live media, IPv6, the TCP fallback and separate machines.
- Hostile relays and distributors, and a modified viewer that keeps its keys. P3 was judged by what the unmodified command and player output.
- P2 beyond about 2,000 frames in each native run, and for calls and links. Frame keys were searched only in the native profile, and shares not at all.
- Sound in the pages, Firefox as a caller or a studio, guests, Safari and phones.
- Restored memory snapshots, wrong clocks, ACME and upgrades.

## The second check

[Its README](../tests/promises/README.md) has the method. It adds zones, three renditions, the TCP fallback, Firefox as a caller, sound in the pages, and overlapping faults.
Every run had 20% loss, and three CPUs of a virtual machine on which builds and simulations of low priority ran too, at a load of 2 to 210 on 32 CPUs at its start.
Times are the worst of the run, without the viewer over TCP. Every full run is listed. Three shorter ones served to develop the harness.

| Commit | Profile | Faults | Frames | Last frame after a removal | Join | Wait | P1 to P4 | P5 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ed885890` | Native | 52 | 533,768 | 1.47 s | 1.52 s | 1.65 s | Held | Held |
| `ed885890` | Native, overlapping | 112 | 735,040 | 1.60 s | 2.22 s | 2.25 s | Held | Find 2 |
| `ed885890` | Players | 47 | 204,194 | 1.73 s | 1.89 s | 1.99 s | Held | Held |
| `ed885890` | Players, overlapping | 102 | 283,088 | 1.53 s | 3.72 s | 3.85 s | Held | Find 3 |
| `ed885890` | Call pages | 51 | 187,029 | 1.73 s | 2.11 s | 5.44 s | Held | Finds 1, 2 and 4 |
| `4fef724d` | Native | 56 | 611,102 | 1.71 s | 1.85 s | 2.14 s | Held | Held |
| `7c21b437` | Players | 51 | 230,811 | 1.70 s | 2.16 s | 2.13 s | Held | Held |
| `7c21b437` | Native | 56 | 598,979 | 1.67 s | 1.67 s | 1.66 s | Held | Find 2 |
| `7c21b437` | Call pages; only the faults of listed relays, the path and the browsers | 22 | 84,799 | 0.88 s | 1.55 s | 6.46 s | Held | Finds 5 and 6 |

The runs of `7c21b437` used the optimized debug build. One later commit changed the product: `522c5ad8`, in a viewer's choice of a relay. The four runs below have it.

| | Find | State |
| --- | --- | --- |
| 1 | After all relays had restarted, a call between pages had its audio after 2.1 to 2.6 s, and its video after 3.5 and 4.8 s | A [known issue](../docs/known-issues.md) |
| 2 | A viewer that joins while all distributors are paused or dead tries a second relay, and then misses 2 to 8 pictures after its cached ones. It reports them, and the video waits for the next keyframe. That left 7 to 10% of three short viewings undecodable | A known issue |
| 3 | With overlapping faults, four pages joined in 3.3 to 3.7 s, each while a distributor was down, and a playing page twice waited 3.2 to 3.9 s | Not traced. Overlapping faults are a known issue, but one of the joins met only the death of both distributors |
| 4 | Firefox's video stopped for 5.4 s without a fault, when the harness started 51 viewers within 5 s on the same CPUs. Its own encoders stalled | The harness now starts them at a fifth of that rate |
| 5 | Firefox's video was absent at the desk for 3.3 to 6.5 s four times, twice without a fault at its start, and 7.5% of it was missing (3.7% at `ed885890`). Its audio always returned within 2.5 s. In the two periods that were read, Firefox encoded about 4 pictures a second and skipped audio, as when it lacks CPU time | A known issue. It did not recur on six CPUs, as below |
| 6 | One native viewer missed 4 pictures around the death of a relay, which left 2% of its short viewing undecodable | The known issue of video that waits for a keyframe after a failover. Not traced |

The native call lacked 1.3% of its video in one direction at `7c21b437`, against 0.2% or less in the three earlier runs. The pictures were not delivered, so P5 holds.

Four more runs compared release builds side by side, with seed 1, each on its own CPUs: three for the native profile and six for the pages. The native runs' harness hit an outer timeout while it judged the record, so `check.py` judged them again.

| Commit | Profile | Last frame after a removal | The call's video: missing; longest wait | P1 to P4 | P5 |
| --- | --- | --- | --- | --- | --- |
| `ed885890` | Native | 1.83 s | 0.18%; 1.43 s | Held | Held |
| `b5534d3a` | Native | 1.53 s | **1.23%;** 1.86 s | Held | Held |
| `ed885890` | Call pages | 1.90 s | 0.90%; 4.02 s | Held | Missed by two waits for the call's video, and one joiner's undecoded pictures |
| `b5534d3a` | Call pages | 1.56 s | 1.29%; 3.02 s | Held | Missed once, with find 1 |

So find 5 did not recur with more CPUs, and **the native call's missing video is a regression.** It is not traced. `9898496f` changed the congestion control of calls' links in between.

**The checker was wrong at first.** A native viewer's empty name of a browser matched the empty outage of every fault, so every fault stopped its clock for P5. All 12 planted defects were found
nevertheless, because none lay inside a fault. It showed in a slowest join of 0.44 s, in a run that killed both distributors. A 13th defect now covers that, and the table has the records as judged after the fix,
which raised that join to 1.62 s and revealed find 2. A measurement of the path gave 19.8% loss and 0.6% altered datagrams.

**Not checked** by the second: membership, questions, text, the studio, what a page draws or plays after it has accepted a frame, and the first check's list except for the additions above.
P2 is only that no sampled key belongs to two runs; no nonce was read. Keys were searched for a sample of 125 to 250 of a broadcast's 1,000 or more, and not for the pages' call.
