# Dead relays hid the running ones

**Found by** a model tester of the network: when a zone of 20 dual-stack relays became unreachable, its viewer had no frame for 10.3 s. In the
simulator, the death of 23 of 24 relays ended the broadcast for good on 5 of 12 seeds even after the first fix below.

| Cause | Fix |
| --- | --- |
| A selector ran 12 handshakes at a time, each for 2.5 s, and tried all local addresses first | Once 12 are overdue and no relay has said that it is busy, it tries each remaining candidate once, and first three of other zones |
| A publisher knew only its 16 best relays, and tried two in 200 ms | All relays are candidates. Without a responsive link, each round starts as many handshakes as are overdue |
| A viewer exchanged only full relays for its reserves, so 24 dead ones hid all others | Without a responsive link, it exchanges absent ones too |

The retry budget of 8 handshakes a second, with a burst of 16, is unchanged. So the search for a single survivor among more than about 30
addresses still exceeds 3 s (computed). Call parties keep their limit of six relays.

**Cost.** During an outage of its own link, a viewer or publisher sends more initiations, and a publisher shows its address to any relay.

**Tests.** `viewer_leaves_a_dead_zone_of_48_addresses_within_3_s`, `viewer_finds_a_reserve_when_all_candidates_are_dead` and `viewers_find_the_last_relay`.
