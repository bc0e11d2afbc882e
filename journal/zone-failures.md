# Failures of a zone's relays

All figures are simulated unless stated. A model developer read the traces, so the causes are model-labelled. The control is `ed885890`.

## A dead zone's browsers

The guess was the page's interval of 100 s for a failed gateway. That is real, but **the main cause was the search itself.** In `browsers-of-dead-zone.toml`, one traced viewer reached its restarted relay after 1.9 s.
That relay then had no stream for 8 s, because the zone's link was still full. Its 20 listeners offered it 2,300 datagrams and 470 kB a second, against a rate of 250:

| Traffic of one searching viewer | Size |
| --- | --- |
| 12 open handshakes, each repeated 16 times in 2.5 s, and each copy answered with 600 bytes | Four times its audio (computed) |
| A TLS handshake with every remote relay, 18 within seconds, and again after each idle timeout | About 10 kB each, with repeats behind the queue |
| The server's pings in each session that opened after its link handshake had timed out | 20 datagrams a second for 10 s |

Once the queue exceeds the 2.5 s of an attempt, no attempt succeeds, and each is replaced by another.

| Change, added in this order | Listeners of 20 without audio 5 s after the restart, on three seeds |
| --- | --- |
| None (seed 1 only) | 18 |
| Remote handshakes share the repeats of four | 17, 19, 18 |
| Three remote handshakes at a time | 12, 15, 13 |
| The page retries its own zone after half of the time away; remote backoff behind a long queue | 5, 4, 4, and 18 to 20 again 3 s later |
| One at a time after 3 s; slow pings after 2 s; a longer timeout for late attempts | 0, 2, 0 |

Leaving out the remote backoff, the longer timeout, or sparser repeats at relays that had not answered, each changed nothing on two seeds. Those three were not kept.

With a queue of 200 ms and a link for the audio of half of 50 listeners, 14 to 18 had no audio 10 s after the restart, and 3 to 7 after 19 s. With the kept changes, on six new seeds, 0 to 2 had none after 10 s, and 0 or 1 after 19 s. In one of them, 14 had a gap after 11 s.
Each page still collects about eight of Chromium's penalties, so its handshakes wait over a second. A remote relay could tell a page that its zone is back, without any penalty. That was not built, because the pages that wait longest reach no relay.

The shared repeats also help native viewers. In `paused-zone.toml`, six control runs had 213 periods of over 3 s without a frame, and three runs now have none. Its joins and video are still late.

## A zone's last relay

The relay continued each resuming viewer's video from the cache. With 85% of the thread needed for the steady video, that backlog of about a second took 3 s to drain. Three rules then made it worse:
late batches slowed the handshakes fourfold, the controller lowered its speed although the backlog was draining, and viewers without a picture tried other zones. Such a trial runs ahead of the late relay, so its audio excludes the keyframe.

Two zones of 100 browsers, `relay_slowdown = 32`, an encoder that grants no early keyframe, and three phases of the keyframes with four seeds each:

| Policy | Runs of 12 that keep P5 | Video resumptions over 3 s | Median of the slowest resumption |
| --- | --- | --- | --- |
| Control | 6 | 50 | 2.6 s |
| (1) Lateness slows no resumption and lowers no speed while the backlog drains; twice the rate of handshakes | 5 | 64 | 2.2 s |
| (2) The first two of those, and video that is over 0.4 s behind starts at a keyframe | 8 | 16 | 1.8 s |
| 2, with twice the rate of handshakes | 5 | 25 | 1.7 s |
| 2, and no keyframe within 0.5 s of the failure is used | 4 | 117 | 1.6 s |
| The same, and no comparison before the next keyframe | 8 | 51 | 1.6 s |
| 2, and no comparison before the next keyframe | 10 | 17 | 1.8 s |

The two misses have a keyframe just after the failure. The crowd then gets it and everything since, which costs as much as continuing. Waiting for the next takes 2 s plus that keyframe's own burst, as the fifth row shows.

The last row was kept, except for two parts that the sweeps refuted:

- **Keeping the speed while the backlog drains.** In a flash crowd of 1,500 at two relays, the viewers who played fell from 1,457 to 1,054 instead of reaching 1,500. It was removed.
- **Any waiting resumption exempting the handshakes from the slowdown.** One stalled viewer then exempted a whole flash crowd, of which 250 played. Most of those who wait must now resume.
  After a pause of the relay they are its own viewers, whose second links delayed the video by 2.5 s more, so the rule does not apply then.

With the final rules and half of the browsers at 20% loss (`sweeps/zones.rs`), six seeds had no late resumption of the audio instead of 11, and 22 of the video instead of 69. **None of the six kept P5,** before or after.

**Cost.** With one of two relays left at two thirds of its CPU time, 0.4 to 0.6% of the video is frozen instead of 0.1 to 0.4%, and the slowest resumption takes 1.1 to 1.2 s instead of 1.2 to 1.7. At a third, nothing is skipped.

## A publisher that left the relay it was probing

After a narrow ingest relay, the next link starts with audio and a probe. Its idle standby has no defect, so it won the comparison after 1.2 s, and the probe started over from the audio's rate.
A link now counts as deficient only once it has met a limit, and the probe starts at the rate that the old link had measured.

| `narrow-ingest-relay.toml`, 8 seeds of 30 viewers | Seeds that keep P5 | Periods of over 3 s without a picture |
| --- | --- | --- |
| Before | 3 | 36 |
| Only a limited link is deficient | 3 | 12 |
| Also the old link's rate | 5 | 5 |

## The random schedules

| Build; fresh seeds | Miss P5 | Without a frame | Only without a picture | Only undecoded frames | By 5 s or more |
| --- | --- | --- | --- | --- | --- |
| Control; 800 | 70, or 8.8% | 40 | 17 | 13 | 13 |
| With all changes; 3,000 | 233, or 7.8% | 135 | 62 | 36 | 50 |

That difference is within the noise. One more of the 3,000 (970000543) keeps P5 but fails to recover, with the control too: 10 s after its last fault, viewers behind queues of 20 ms with runs of 20% loss get 71% of the frames. It is not traced.

From each of the 70 failing control schedules, faults were removed one by one while it still failed, and about 30 were then traced. No cause has more than a sixth.

| Cause | Seeds (last digits) | What stands in the way |
| --- | --- | --- |
| A relay drops or alters signals, and a join or readmission meets it | 400049, 400273, 400311 | The viewer waits 1.0 s and a round trip for its admission, or three times that in a crowd. A second handshake and admission take about 1 s on these links, and the first keyframe is then too old |
| A relay withholds or replays bundles, so pictures follow a gap | 400308, 400356 | Up to 60 pictures precede the next keyframe, and a viewer may leave 50 undecoded |
| A trial's video starts between keyframes | 400145 | The same count. Without that video, a comparison would have to wait 2 s for a keyframe |
| A paused viewer | 400095 | It must refuse what waited in its socket, because it may be a restored snapshot. That is 72 frames after 1.3 s |
| 200 kbit/s of video on 350 with 15 to 20% loss | 000090, 000168, 400230 | The video needs over 40 of the link's 44 kB/s. A large keyframe would delay the audio by over 0.5 s, so stills are 4 to 8 s apart |
| The publisher's link loses its video and probes | 000081, 000230, 000008 | In part the fault above. At 20 Mbit/s, the relays' idle links then start too slowly |
| A restarted publisher or roster behind 600 ms and 20% loss | 400315, 400393 | The publisher alone needs 3.0 to 3.6 s to go live |
| A replayed `Unsubscribe` leaves a child without its feed for good | 400107 | [Fixed](bug-replayed-unsubscribe.md) since |

**A failed attempt.** Many traces end in a wait for a keyframe. Granting an early one every 2.5 s instead of every 10 s changed the histories of 27 of 67 failing schedules, and repaired none.
The publisher's changes repaired 2 of them.

## Real processes

Of [the fifth of the night](release-figures.md#other-scenarios-of-040), two runs show faults that were not known.

- **With half of the threads' time taken, 13,300 viewers collapse the relays** instead of leaving a stable part with audio. It is not traced.
- **After a zone's outage of 5 s, 7% of all video was still frozen 40 s later.** A viewer without video subscribes at home without video too, so that feed probes first.
  The trial counted as deficient after 0.3 s and was closed, again and again. Such a viewer now moves home as soon as the trial has caught up. In `dead-zone.toml`, the video that is frozen 8 s after the relays'
  return fell from 5.3 and 12.9% to 0.9 and 4.7% on two seeds. The last viewer still needs 13 and 21 s, which is not traced. The real run was not repeated.

## A probable regression

The zone of 300 viewers that loses two of three relays, with renditions and an egress limit, keeps P5 on 13 of 20 seeds. The control does on 19 of the same 20. Five misses are single viewers with 52 to 71 undecoded frames, and two are video resumptions of 3.0 and 3.1 s.
In the one that was traced, a viewer at the last relay had no trial, paused for a moment 3.5 s after the failure, and decoded no picture until the next keyframe.
The suspect was the later comparison of a resuming viewer, which keeps more of them at that relay. **That guess was wrong:** with `LinkMonitor::is_resumption` always false, the same seven seeds miss (83002, 83003, 83008, 83010, 83015, 83018 and 83019).
The cause is among the other changes between `ed885890` and `522c5ad8`, which are not bisected. One seed takes 3 minutes of CPU time.

`degraded-relay` keeps P5 on none of the five seeds that both builds ran.

## The size of the code

Counted as [before](relay-selector-rewrite.md), the selector has 2,617 lines and 28 constants, the roles' failover 2,207 and 34, and overload 1,533 and 52. The total is 6,357 and 114, against a target of 3,300 and 69.
No mechanism was deleted: the random schedules cannot show that one is useless, since a difference of a tenth needs several thousand of them for each.
