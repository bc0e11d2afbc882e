# Random schedules that miss P5, by cause

All figures are simulated, except for the rolling restart. The causes are model-labelled, from about 35 traces.

## The sample

At `973e4595`, 31 of 400 schedules from 940000000 miss P5, and 39 of 300 with zones and renditions (from 2000000200000). With one byte more in each greeting, 58 of these 70 failed again,
so most misses follow from the schedule and not from the seed's losses.

| Cause | Change |
| --- | --- |
| The largest class, with 25 of the 70: frames arrive and are not decoded. A relay of another zone starts a trial at the lowest rendition, while the old relay sends the highest | The viewer sends `Skip` with its position and rendition, and limits all links to the lowest one that any delivers |
| A stalled relay resumed 0.7 s behind its trial, which was then closed | A failure lasts until the link is level with the others |
| After a repeated bundle, the next one seemed to follow a gap, which started a trial | A link's position only advances |
| A paused viewer fetched a backlog that it had to refuse, and dropped new frames until the publisher answered | It asks for the newest bundle, and holds frames until the answer |
| The ingest relay dropped an acknowledgement, and the publisher paused for 0.64 s and four round trips | The update is repeated to all relays after 0.32 s and one round trip |
| After one deficient trial, a viewer waited 17 s at a relay that had reported the fault of its source | The pause is then at most 2 s |

| Build, on the same 700 schedules | Misses of 400 | Of 300 with zones | Schedules of those 300 with over 25 undecoded frames at one viewer |
| --- | --- | --- | --- |
| Control | 31 | 42 | 42 |
| The first four changes | 31 | 33 | 21 |
| All six, and the two changes that were not landed | 28 | 27 | 16 |

The traced schedules are among these. On 150 that were near the bound, the last two changes repaired 2 and 1 of 57 misses, which is noise. Each has a test that shows its case.

The first version of the held frames stopped a restored viewer for good: its frames no longer counted as waiting for a key, so it never handshook again.

## What remains

| Cause | Seeds (last digits) |
| --- | --- |
| A link lowers its layer, and needs 2.3 s or more to probe it again: four samples to reach the rate, 0.5 s of hold, and a keyframe. Policers at 1 Mbit/s and more are the usual case | 085, 394 |
| A publisher whose uplink omits the video leaves for its idle standby after 0.5 s, which restarts the probe | 394 |
| One false overflow makes `RemoteBudget` withhold the video of three viewers for 13 s | 200167, probably 200245 |
| A restart takes 1 s to register, and an admission 1.5 s over hops of 150 ms with runs of losses | 079, 161 |
| The timeouts for a relay that withholds replies, and for a dead distributor, add up | 200042, 200250, 200293 |
| A paused viewer must refuse the frames that waited in its socket | 227, 299 |

`narrow-failover` was traced once more. Its link is 70% full in the steady state, and one block whose repair met two runs of losses held back the others for 1.8 s. No change was tried.

## Not landed

- **Repeats of a few admissions** (`experiments/admission-repeats.patch`). Behind an uplink of 300 ms with 20% loss in runs, the worst p99 of the joins on 20 seeds falls from 2,199 to 806 ms, and
  the worst median from 613 to 311 ms. It changes the timing of every join, and `audio-fallback` and `viewers_leave_a_congested_uplink` then fail on seeds of their own. Both have no margin.
  The two late joins of the former overflow 160 kbit/s with their first keyframe. Stopping the video of a relay that trails its viewer did not repair the latter.
- **A probe that grows sixteenfold** instead of fourfold repaired 1 of the 57.

## A stalled publisher

Each viewer started four handshakes within 0.6 s of its stall. The viewer cannot know the size of the audience, and a slower search for everyone would delay the escape from a cut-off relay.
So a stalled worker's greeting states an interval that keeps its audience at 1,500 handshakes a second. A viewer follows at most 0.9 s of it, which is when it first asked another zone before.
With 6,000 viewers on four relays and an outage of 2 s, the handshakes beyond the relays' limit fell from 17,552 to 0.

## A rolling restart

Ten real calls lost 32 frames in the 44th restart. One had moved to a transit, and its reporter then linked to the source's relay. The source proposed that direct path, and at once a standby at the reporter's old relay.
The second proposal arrived first, which replaced the transit's bridge and voided the first one for 0.9 s. A source now proposes standbys only once its path is bridged, and the end of a transit is a planned move.
A reporter also returns to its zone after a false silence, as a source did.

The real calls then lost nothing in 146, 116 and 119 restarts, and 12 frames in the 73rd of another run. A run on a machine with a load average of 130 lost 127 in 35, and kept no logs.
The 12 were of a transit whose far relay drained before the reporter had reached another. The source's relay ended the bridge at once, and the source, whose link stayed, repeated nothing.
Of 400 simulated transit calls with video, each under 20 restarts of the reporter's three relays:

| Change | Calls that lost frames | Frames |
| --- | --- | --- |
| None | 8 | 336 |
| (1) The transit keeps a draining relay until another has the reporter | 9 of 200 | 459 |
| (2) The source takes the end of a transit's bridge for a planned move | 3 of 200 | 523 |
| 1 and 2 | 4 | 224 |
| 2, and (3) the relay holds none of that source's bundles, which would overtake the replay | 3 | 557 |
| All three, chosen | 3 | 98 |

Scanning for the reporter during the drain changed nothing. In the one remaining case that was traced, the call stayed at the draining relay for all 4 s.

**Void proposals.** At `ed885890` the real calls lost 9 frames in the 100th restart and 31 in the 135th, and nothing in 231 and 243. Three of those runs had logs, in which 44 of 4,867 moves repeated
over 600 ms of media. A source had proposed a path through a transit whose far relay then changed, or both parties' proposals had crossed. Either voids the proposal, and the source waited 700 ms for
its answer. In the traced loss the reporter's process also stood still for 750 ms, and the replay was stale. The wrong guess was that the simulator would show the loss: it had none in 12,000 restarts with the
real timing, but it showed the waits.

| Change | Of 160 simulated calls under 40 restarts, those with a silence over 400 ms | Seed 1032 | Of 400 transit calls, those that lost frames |
| --- | --- | --- | --- |
| None | 5, of up to 840 ms | Lost frames | 3 |
| The source repeats its proposal at once when its path is unbridged | 0 | Lost frames | Not measured |
| The relay also tells sources without a bridge that its transit has changed | 0 | No loss | 0 |

The repetition leaves the proposal's deadline unchanged, or a hostile relay could hold a call with that message. On 1,200 new seeds, 4 transit calls still lost frames; they were not traced.

**A replaced bridge.** With that fix the real calls lost nothing in 224 and 223 restarts, and 3 frames in the 73rd. The source had left its draining transit for the reporter's own relay. The reporter's link
stayed, so it repeated nothing, and the new bridge overtook the frames on the longer path. The simulator's relays had no delay between them, which hid it. A reporter now plans a move when its route through a transit changes.
Doing so for any route also repeated 2 s when a source returned from an outage, which cost a narrow call 42% of its next audio.

**What remains.** At `a495407b`, none of 3,844 moves repeated over 400 ms, but the losses are no rarer: nothing in 203 restarts, 32 frames in the 107th and 7 in the 135th. Neither is fixed.

| Loss | What the logs show | To try |
| --- | --- | --- |
| 32 single frames | The new relay left out the video towards the source for about a second after the move | Find what lowers the layer of a link that was an idle standby, as the replay's burst may |
| 7 frames | The call moved twice in 100 ms: to a transit through the draining relay, and then to a direct bridge | Give the simulator's relays a delay between them, and check whether a live bundle overtakes the second replay |

Three more runs shared their five CPUs with twelve other scripts, and lost 32, 54 and 82 frames in the same seconds, within five restarts. Handshakes on the path of 80 ms then took up to 600 ms, and links left out their video.
