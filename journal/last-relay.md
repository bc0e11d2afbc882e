# What a resumption costs a zone's last relay

**Problem.** In `capacity-failover`, one of two relays dies and the other thread takes all viewers. 0.4.0 needed about a second for the median resumption, and collapsed far below the audience
that the thread holds in the steady state. The targets were 1.4 times the viewers, and a median of 720 ms. **The second is met, and the first is not:** single runs show about 1.2 times.

All real runs are on a Zen 5 guest with `--relay-cpus 0,1`, beside other work that kept its load at 30 to 120. The thread's speed varied by a factor of 1.5 between runs and within them.
So no two runs compare well, and the counts of datagrams are more reliable than the times. Simulated runs have a tenth of the viewers, calls and churn, `relay_slowdown = 10`, and one seed.

## The cost, by part

From `perf record -e cpu-clock` on the surviving thread, and from temporary counters in each quarter of a second, at 2,800 to 3,400 viewers. Datagrams are priced at 4 to 7 µs for a receive and
8 to 12 µs for a send, which is a rough fit of those counters to the utilization. A second of a playing viewer costs 200 to 300 µs.

| Part of one resumption | 0.4.0 | Now | Floor |
| --- | --- | --- | --- |
| X25519 | About 60 µs | 0 | 0 |
| The signatures of the ticket and the hello | 90 µs | 0 | 0 |
| Initiations received, and cookies and responses sent | 11 and 9: about 140 µs | 0 | 0 |
| The hello, the welcome, and their repeats and acknowledgements | About 120 µs | About 4 receives and 3 sends: 55 µs | 2 receives and 1 send: 20 µs |
| The missed 0.4 to 1 s of video, unless it is skipped | 100 to 200 µs | 80 µs | 60 µs, for the 0.3 s of detection |

The erasure code took about 1% of the burst, and the backlog's batches were already shared, so nothing was changed there.

**The larger cost was feedback.** A thread that is late makes every viewer ping, up to 30,000 times a second in total. Unread input lets the relay's own retransmission timers fire.
Both kinds of short datagrams precede the feeds, which got one turn for every 60 or more of them. Viewers then took the relay for silent and handshook with it again.
The controller counted all of that as the cost of the steady state, halved its limit of the video, and needed 10 s to restore the video.

## Changes

| Change | Its own effect | Cost |
| --- | --- | --- |
| **A spare link for the viewers of a zone of two or three relays** (`relay_selector/spare.rs`) | Simulated, 300 viewers, with the next row in both runs: p50 802 to 560 ms, p99 1,178 to 696 | One more handshake for each join, a ping every 3 s, and at most 9 kB of a relay's memory. A false silence starts a subscription, where it started a handshake |
| **The rate of resumptions shows a crowd** (`capacity/crowd.rs`), and the send interval rises to 300 ms at once | Simulated, without spare links and with three times the rate of handshakes: p50 1,086 to 802 ms. Only the first run lost the ingest relay | A longer delay for about 3 s |
| **`SpareHello`**: the signatures are checked when the spare link opens | Ed25519 in the burst fell from 143 ms to 7 ms, for 1,600 to 1,700 resumptions | Two more checks for each join. A second relay of the manifest learns the viewer's pseudonym |
| A spare link repeats nothing within a round trip | Messages received in the worst quarter of a second fell from 10,173 to 2,479 | A lost hello waits for a round trip |
| A busy server lets the answer carry an idle session's QUIC acknowledgement | Packets with only an acknowledgement fell from 4,310 to 1,058 in the crowd's quarter of a second. That build had the previous row too, and deferred more than the final rule | Up to 150 ms for the acknowledgement of three packets |
| An outbox is full at 64 transmits | Not measured alone. Before it and the two previous rows, the socket dropped 135,000 datagrams, and with them none | More calls of `advance` |
| The controller counts an activated spare link as a handshake | Not measured alone. Without it, the limit of the video fell to zero | |
| A crowd may make batches 500 ms later before video is withheld | Simulated, 330 viewers, with no limit at all: frozen steady video fell from 1.49 to 0.13% | A lasting overload is found later |
| Cached video is skipped only above 70% of the thread | Simulated, 300 viewers: the video's p99 is 992 ms without skipping, and 1,386 with it. At 2,300 real viewers nothing is skipped | |
| A thread that withholds video keeps the longest send interval | Not measured alone. One run had withheld video at an interval of 130 ms | |

The first version gave every viewer a spare link, and activated it on silence alone. The runs below have that version. Tests then found these faults:

| Fault | Change | Result |
| --- | --- | --- |
| The onset of a shared queue looks like silence, so viewers fetched the stream twice through it. A model that tuned the feeds found this | The spare link gets a ping half a round trip after the first one to the own relay, and is used only once it has answered | At 120% of a byte limit, the longest wait on 12 seeds fell from 6.5 to 2.6 s |
| Its pings and handshakes displaced media at a limit of datagrams | None for 20 s after an overload, or on a narrow link | Seeds that deliver under 90% in `a_relay_failure_at_a_datagram_limit_causes_no_collapse`: 11 of 60 before, 15 of 120 now, and 8 of 120 without spare links |
| A crashed enrolled relay's viewers all went to the listed relays of their join | None in a zone of over three relays | Such a zone fails over as before |
| A model that tested the release found that a spare link to a restarted relay barred the handshake with it for 0.8 s | The handshake starts after 100 ms, and an unanswered probe is no failure of the relay | Such a failover takes one round longer than in 0.4.0 |
| It also found that one outage of the own link ended the spare link for good | The same, and a relay that has failed is tried again after a minute, doubling | |

The first version also reshuffled `a_rolling_restart_leaves_the_load_balanced`, and 4 of 20 seeds then missed its bound. The viewers of a draining relay all chose the least loaded of similar relays.
Their random share of the load is now up to a half. Of 300 random schedules, 16 missed P5 with the first version, against 23 before; that build also had other changes to failover.

## Every real run

| Build | Viewers | Verdict | Resumption: p50; p99, ms | Frozen steady video |
| --- | --- | --- | --- | --- |
| 0.4.0 | 2,300 | Passed | 828; 1,280 | 0.1% |
| 0.4.0 | 2,700 | Passed | 952; 1,612 | 0.1% |
| 0.4.0 | 3,100 | Passed | 1,106; 1,652 | 0.1% |
| 0.4.0, with a slow thread | 3,000 | Failed | 1,247; 2,761 | 38% |
| 0.4.0 | 3,400 | Failed | 1,004; 1,928 | 5.7% |
| 0.4.0 | 4,000 | Failed | 1,902; 16,719 | 38% |
| These changes | 3,300 | Passed | 596; 804 | 0.1% |
| These changes | 3,800 | Passed | 521; 691 | 0.1% |
| With the earlier pings too | 2,300 | Passed | 349; 673 | 0.0% |
| The same, with a slow thread | 3,800 | Failed | 480; 828 | 4.8% |
| The same | 4,100 | Failed: video resumed after up to 4.5 s | 511; 855 | 0.4% |
| The same | 4,400 | Failed | 476; 842 | 2.3% |

The new builds also have the cheaper steady state of the same release. The runs with 2,700, 3,400 and 4,400 viewers killed the ingest relay, so all viewers count as resumptions.

The final rules, with the probe, ran only simulated: 300 and 330 viewers pass, where the start passed 260 and failed 300.

## What failed

- **A spare link alone made it worse** at 3,200 viewers. No handshake queue paced the crowd any more, the signatures filled the thread, and the controller took that for a slow CPU.
- **The limit of 64 transmits without the quieter hello collapsed** at 3,400. The relay now read every repeated hello and ping, and acknowledged them. A waiting viewer cost twice as much as a playing one.
- **Letting a crowd's first batches wait for their turn among the other feeds** raised p50 from 512 to 818 ms at 2,900 viewers, with the same lateness.
- **Three times the rate of handshakes for resumptions** was left out. In a collapse, most of them are second links of the relay's own viewers.
- **Admitting a viewer by its resumption token, and checking the signatures later,** was not built. A token names a key and no channel, so any subscriber could fetch seconds of another channel's ciphertext.

## What stands in the way

From about 4,100 viewers on, the thread has almost no spare time in the steady state. At 4,400, no video was frozen in the five seconds after the failover's own, and up to 17% from 7 s on, when the controller withheld it.
The 100 calls cause a third of the received datagrams. A thread that slows down for a few seconds loses video for far longer, because its speed recovers through a mean: that was not changed.
Viewers of 0.4.0, and those that joined in the last 5 s, still resume through the handshake queue, at about 1,100 a second.
