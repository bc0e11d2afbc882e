# Narrow links and short outages counted as overloads

**Found by** traces of `narrow-failover`, `timed-outages` and random schedule 8. All figures are simulated.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| On links of 150 kbit/s, 18% of the batches were sent as on an overloaded path, with little redundancy and few repair requests | Jitter compresses a train of 1 kB to any rate, so the link's own queue seemed to be a shared one | A short train counts at most the mean train rate, and the receiver exempts a link that one audio stream fills | `a_compressed_short_train_*`, `a_queue_on_a_link_that_one_audio_stream_fills_*` |
| A failover sent each key slice two or three times | Each announcement made the viewer repeat its cursor | It sends the cursor for a new link, an admission or another incarnation only | `announcement_of_the_current_incarnation_*` |
| A publisher saved datagrams for seconds after its uplink had recovered | A dead link kept its last evidence until its idle timeout | That evidence expires after 4 s | `overload_evidence_of_a_silent_link_expires` |
| An outage of 40 ms at a join limited bursts to one datagram, and two viewers lacked a picture for over 3 s | The lost burst counted as an overflow, and more often since [cut bursts](bug-new-link-overflows.md) do | A bottleneck passes the head of a burst. Without one, the loss must repeat or meet a queue | `a_lost_burst_is_an_overflow_only_*`, `timed_outages_passes` |
| At 27 kbit/s, a viewer missed every repeat of the broadcast's end (2 of 600 seeds, then none) | Only a later batch reveals a loss | A batch after 2 s without any is repeated until it is acknowledged | `end_is_reported_on_a_link_that_is_too_slow_for_the_audio` |

Five seeds of a shortened `narrow-failover` have about 850 resumptions:

| Variant | Over 3 s |
| --- | --- |
| Before | 32 |
| **The first two fixes** | 12 |
| No link ever counts as overloaded, and single slices (a bound) | 10 |
| The fixes, and heavy loss behind a queue is an overflow sooner | 26, since that marks the path as overloaded |
| The fixes, and a viewer's hint without its lost packets | 14 |

Those five seeds overstate the gain. Six of the whole scenario went from 24 to 22, and from 105 to 61 over 2.3 s. On 20 fresh seeds, 1.6% take over 3 s,
against 3.1% on those eleven before.

On 1,200 joins with outages, false decreases were 21 in the earlier controller, 67 with cut bursts, 16 if those need a head, and 2 if an outage must repeat.

**Cost.** A shared queue is detected later on a link whose own trains are slow, and a policer that drops whole bursts one report later.

**Open.** After a run of losses a viewer may subscribe at a second relay while the first still sends. Each then fills the narrow link by itself, and
together they lose most packets. The rest is the budget: 1.15 s to notice the silence and two round trips of 0.3 s leave about three rounds of repair.
