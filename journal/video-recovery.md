# The return of video after a fault

All figures are simulated. A model developer read the traces, so the causes are model-labelled.

## The sample

At `bc77adf5`, 83 of 1,000 random schedules from 950000000 missed P5, and 102 of 1,000 from 2000000300000. The guess was that most of them wait for a probe or a keyframe.
**It was wrong.** The 167 with up to 1.2 Mbit/s of video ran again with mechanisms turned off:

| Turned off | Still miss |
| --- | --- |
| The learned and the remote budget | 158 |
| Nothing, but budgets are undone once (below) | 162 |
| Also the probe's hold | 132 |
| Instead the wait before a probe | 152 |
| Instead the probe of a viewer that resumes without video | 153 |
| The budgets, the hold, all waits, the cautious growth and the limit of keyframe requests | 114 |

A change of timing alone repairs about a sixth, so all of these together explain well under a third. The 114 have no common cause:

| Cause | About |
| --- | --- |
| A join meets a relay that drops or alters signals. After a pause or restart, the timeout for that is 3.1 s by itself | 15 |
| Too few frames are decoded: a paused viewer refuses them, a relay withholds and then replays them, a key is late, or a second relay runs ahead with another rendition | 20 |
| Video on a link of at most 1.6 times its rate, with up to 20% loss | 15 |
| Joins through a relay of 40 to 86 kbit/s, often the only one | 8 |
| A paused roster node counts as a restored one while another is down | 5 |
| Single combinations, mostly within 1 s of the bound | 50 |

## Changes

| Fault | Change | Alone |
| --- | --- | --- |
| Heavy loss at a relay lowered its budget, which then grew for 13 s | A decrease without queue delay is undone once when the loss has ended | After 4 s of 50% loss, 0 of 20 seeds miss instead of 20. With remote viewers and 1.2 s, 0 of 40 instead of 40 |
| Runs of losses on three remote links counted as an overflow | The loss of all of them together must be significant | Not measured alone |
| A call that left a narrow relay probed for 2.5 s | The first probe needs no hold (h), a feed without video probes at once (p), and a rate that passed without a queue counts as delivered (d) | The worst frozen share of 24 seeds was 2.19%: 1.63% with h, 2.21% with p, 1.97% with d, and 1.11% with all. Only h repairs the missed seed |
| Audio filled a rate of 6 kB/s, so the probe made no train and could not grow | Without a train, it grows up to twice the audio's demand | 0 of 100 seeds miss instead of 2 |
| A publisher left its silent ingest relay, which gave that link a standby's longer timeout, which ended the suspicion | A silent link keeps its timeout | The median resumption after an ingest relay's death is 331 ms instead of 515 |
| A call's parties had different standbys after earlier faults, so no train could be sent | A shortfall without a bridged standby adds a link, once | 0 of 20 seeds miss instead of 8. In `degraded-relay`, a call stays on the narrow relay in 2 of 16 runs instead of 5 of 8 |
| A comparison starts its video between keyframes, so its relay requested none | The viewer does | After an ingest relay narrows, 4 waits of a run exceed 3 s instead of 16. That is mostly one seed of eight |
| A large stalled audience asked other zones after 0.3 s or more, sooner than a small one | It waits 0.9 s | Not measured with a crowd |

With the first three and the fifth, 84 of the 1,000 schedules with zones missed instead of 102. An earlier version of the first three gave 75 of the others instead of 83.
Those schedules had been traced. [Fresh ones](release-figures.md#other-scenarios-of-040) miss in 7.4%, so the gain there is at most small.

## Failed attempts

- **No hold after any step down.** The audio's p99 behind a policer rose from 442 to 752 ms. Video that fails in its first 4 s is therefore still probed in full.
- **An undo after any decrease.** Behind a real bottleneck with a long queue, the second overflow raised the delay's p99 to 2.3 s. So a relay whose round trip was 3 s for a while still needs 10 s.
- **Keeping the timeout of a call's silent link too.** 4 of 24 seeds missed the 800 ms of a failover instead of 2, and nothing gained.
- **A child relay that does not wait for better answers** gained 7 ms.

## `narrow-failover`

Its steady delay has a p99 of 1.9 s before any fault, so a failover has no margin. It is 1.6 s if the pacer is given the true rate, and **1.4 s on an unlimited link.**
The cause is repair: a run of losses takes a whole batch of audio, each round costs over 0.3 s, and blocks are delivered in order.

| Variant | Steady p99, 8 seeds of 60 viewers | Resumptions over 3 s in a run of 400 viewers, 8 seeds |
| --- | --- | --- |
| Control | 1,942 ms | 1.6 |
| Two more symbols in each repair | 2,056 ms | |
| No limit of repair | 1,936 ms | |
| Redundancy up to 55% of the rate | 2,040 ms | |
| No split batches | 2,427 ms | |
| Growth up to the mean train rate | 1,949 ms | 0.9 |
| A whole round trip before a silence | | 2.1 |
| More pings before a silence | | 0.9, and a median that is 270 ms longer |
| `Skip` to a trial that trails | | 1.4 |
| No spare link | | 1.9 |

None was kept. Next: parity across batches, as a call's audio has.

## What remains

- **A narrow ingest relay.** The publisher leaves it after 1.1 s, and probes the next for 1.2 s because its own uplink may be the cause. That leaves 0.7 s for the relays and viewers.
  A standby without a queue beside the old link's would show that no probe is needed.
- **A zone's last relay at 90% of its CPU time** works off the backlog of its new viewers for 1.5 s, and takes the video of a quarter of them for up to 5 s.
- **Two relays that lose each other** were left as they are. Any rule that refuses the second copy lets a hostile one hold the broadcast.
- **A network that is limited in datagrams fares worse than the figures of 0.2.0.** At 160% of the limit, the slowest join took 2.3 s and 96.4% of the frames arrived; now it is 11.2 s and 79.6%.
  Without the changes to the congestion controller above it is 8.0 s and 79.1%, so the cause is older. It is not traced.
- **The code did not shrink.** These changes added about 150 lines and four constants.
