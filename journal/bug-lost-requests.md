# One lost message left a subscriber waiting

**The fixes of the first two rows are not in the product.** They are in [a patch](failover-patch.md), with their tests, because viewers' repeats add to an overload.

**Found by** the [random schedules](failover-waits.md), in which a relay drops, alters or replays control messages for a few seconds. Each was minimized and traced.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A viewer stayed without frames or keys at a relay that had recovered | It sent `Subscribe` and `FollowKeys` once on each link | It repeats them once a second on a stalled link | `viewer_repeats_its_requests_to_a_stalled_relay` |
| A viewer missed a publisher's restart | Its relay announced an incarnation once | A `Subscribe` for an earlier one is answered with the current one | `relay_answers_a_subscription_to_an_earlier_incarnation_with_the_current_one` |
| A child never subscribed to a new incarnation | The same between relays | The announcement is repeated until the child takes or delivers the stream | `relay_repeats_its_announcement_to_a_child_that_does_not_subscribe` |
| A thin uplink carried two copies after a change of the ingest relay, and 15% of the video froze | The relay's `Subscribe` crossed the publisher's `SetPrimary(false)`, and counted as a standby's request | The relay answers with `Unsubscribe`. That seed now freezes 0.09% | `relay_withdraws_its_subscription_when_it_becomes_the_standby` |
| A viewer kept a relay that delivered only some of its keys | A key cleared the suspicion, but the shortage stayed marked as reported, so it was never reported again | A key restarts the shortage's timeout | `audience_leaves_a_relay_that_delivers_only_some_keys_in_time` |

A relay repeated its subscription every 3 s, which cannot meet a bound of 3 s. It now does once a second, and `relay_repeats_its_subscription_while_the_stream_is_stalled` asserts that interval instead.
Toward a publisher for which it is the standby, the interval is 1.5 s, because a publisher of 0.4.0 restarts its delay of up to 1.3 s at each request.
