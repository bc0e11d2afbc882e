# Sharing a shortage fairly

A model developer did this work. Unless stated, each figure is one simulated run, so small differences are noise.

## The problem

Four zones of three relays serve 1,200 viewers and 40 calls, with renditions of 100, 450 and 1,200 kbit/s. Each relay may send 260 Mbit/s, and each zone's link
carries 70. One zone loses two relays during a surge. The survivor could carry the lowest rendition for everyone, but over a hundred viewers lost their video for 25 to 40 s.
The egress budget served links by age, each with the highest layer that fitted. With CPU time as the limit, a thread refused and shed viewers whose audio fitted,
by four viewer limits and five shedding rules.

## Egress

The budget now gives no viewer a rendition until all have the one below, across workers too. That alone cut the slowest video to 2.0 to 4.5 s on four seeds. Four faults followed:

| Fault | Fix |
| --- | --- |
| Each of 32 workers saw the whole limit as spare, and a crowd queued for 2 s | A new feed is charged against all workers at once |
| That queue also held the links to the publisher and to siblings, which fell silent | Only viewers wait for the limit |
| A learned budget returned video without a probe. Video starts only at a keyframe, so the budget had grown too far by then: 3.06 s without a frame on 1 seed of 20 | Only a known limit returns a layer without a probe |
| A worker's first viewer could start without a keyframe, and then got none while video was withheld: 2 seeds of 40 | It gets the next one |

## CPU time

The utilization does not show a thread's capacity: the send interval holds it at 75%, and a keyframe or a burst of joins takes it to 100%. The controller counts operations
instead, and divides by the busy time. That speed is a property of the machine. It replaced `Headroom`, `JoinBurst`, the learned CPU limit and the suspension of video.

Failed attempts, with 1,200 joiners at a thread that has time for the video of 175 (900 at a slower one in the first row):

| Attempt | Result |
| --- | --- |
| A handshake in each turn, and a least speed of 1% of a core | Nobody played. Late viewers ping, which made the thread slower than that floor |
| 40% of the thread for handshakes, whatever the base load | 340 to 480 played, and 293 were shed |
| Four handshakes whenever no timer is due | The socket overflowed and the stream stalled. Unread input now counts as due work |
| 80% for handshakes | Collapse: 72 to 85% of the audio |
| Telling all links that the path is overloaded while batches are late | Faster resumptions, but a lasting delay of 900 ms, and 1.4% less audio after a pause |
| Counting the datagrams of joins as the viewers' cost | The speed fell to 40% during a failover, and the lowest video stopped although it took 5% of the thread |
| One limit for all video | Feeds that arrived between two updates got none. The lowest video has its own limit now |

The kept rule gives joins what the base load leaves, up to 60%, and a quarter of that while the thread is behind. About 650 of that crowd then play with all their audio, and none is shed.

| Case | Before | After |
| --- | --- | --- |
| 600 viewers at a thread with video for 350 | About 355 play | All play, and at least 180 have video |
| The same while the host takes 40% of the CPU | Under 105 play, on some seed | All play, on 3 seeds |
| Real processes: 900 viewers at a relay with an eighth of a core | Not run | All play, with all audio. Joins take up to 15 s |

**Cost.** With one rendition, fewer viewers have video than before, because the others' audio takes its time. A review proposed a reserve of one relay in each zone. That would
refuse a third of the listeners that fit three relays. Video is the reserve instead, and only the last tenth of the audio's capacity is kept for failovers.

## The zone's link

Its rate is unknown. A zone of 200 viewers dies, and they resume at two relays of another, with one rendition of 1,200 kbit/s:

| Remote viewers start with | Link of 50 Mbit/s: resumptions over 3 s; audio delivered | Wide link: slowest video |
| --- | --- | --- |
| Video | 173; 97.9% | 2.1 s, with 70 viewers |
| Audio, then video within 1.25 s | 47; 98.5% | 2.5 s |
| The same, with less redundancy at first | 0; 98.6%, as the video then overflows | 3.3 s |
| The same, unless the audio's backlog causes a queue (kept) | 1 and 14 on two seeds; 99.9% | As in the second row; not rerun |

The audio's backlog is the probe: its mean queue delay was 23 to 41 ms on the narrow link, and 1 ms on the wide one. Three feeds in each update still start with video, so that
small groups resume without a keyframe. One instead of three gave 0 late resumptions instead of 14, but its effect on random schedules is not measured. Probing with padding filled the link as video did.
The votes of remote viewers no longer lower the budget of local ones.

## Resumption tokens

Each link got its own tokens, so a ticket holder could collect any number. A token's ID now derives from the ticket's key and the pair of relays. An ID without the issuer would
bound a holder to one token, but any relay that knows a ticket could then recognize it on the wire. Instead a token is good for eight proofs in 30 s.
An observer can now see that two devices of one ticket resume between the same relays within ten minutes.

## Results

On fresh seeds, together with the new feed scheduler and relay selector:

| Scenario | P5 held | Other bounds |
| --- | --- | --- |
| The one above | 3 of 4; one viewer's video took 3.03 s | Two seeds miss the resumption within 2 s, at 2.1 and 2.4 s. At most 0.4% frozen on the three that held |
| Two of its zones | 2 of 3; one viewer left 60 frames undecoded, which is not traced | Met |
| Those with CPU time as the limit (`relay_slowdown = 25`) | 3 of 3 | Resumptions take 2.7 to 2.8 s, and 1.7 to 1.8% is frozen |
| A sixth of it, with only the rendition of 1,200 kbit/s | 0 of 3, as that video cannot fit | At least 99.99% of the audio, resumed within 1.6 s |
| `zone-links` | 3 of 3 | Met |

## What is left

- With 11 remote viewers at each relay (`dead-zone`), the first three of each fill the link, and audio resumes after 4 s. After `paused-zone`, the tree's own link stays 3 s behind.
- After an overflow, the video of remote viewers needs over 10 s to return, unless they move home. A learned budget also outlasts 11 s of 50% loss by 7 s.
- The code did not shrink. The relay's part has 1,390 lines and 43 constants, against 1,437 and 51, and the budget grew from 432 and 17 to 816 and 29. Calls and small streams still have their own rules.
