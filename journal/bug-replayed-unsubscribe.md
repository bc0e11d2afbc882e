# A replayed `Unsubscribe` left a relay without its feed

**Found by** the simulator's [random schedules](zone-failures.md#the-random-schedules), in which a relay replays its own control messages.

**Cause.** The parent ended the subscription, while the child still counted it as a source. No relay repeated a subscription, so the child stayed without the stream. A dropped `Subscribe` has the same effect.

**Fix.** While a stream that has not ended makes no progress for 3 s, a relay subscribes again to the relays among its sources. One that still has the subscription ignores that. No attempt failed.

**Cost.** One short message in 3 s on each such link, also while a publisher is down.

**Test.** `relay_repeats_its_subscription_while_the_stream_is_stalled`.
