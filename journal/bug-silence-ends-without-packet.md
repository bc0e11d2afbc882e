# A dead link recovered without a packet, and a live one seemed dead

A model that reviewed the failover code found both in traces of `zone-survivor`.

**How it showed.** Of about 190 viewers of dead relays, up to 7 closed their working trial, and handshaked and fetched their backlog again. On two seeds, 41 and 52 viewers of a live relay started trials in other zones.

**Causes.**

1. The time of a silence was computed anew at each check. An overload on any link marks all links of a client, which added 400 ms to the dead link's timeout after it had passed.
2. At `--max-egress-mbps`, a viewer's link waited in one queue with everything that it had to send, including the answer to a ping.

**Fixes.** A silence lasts until a packet arrives, and a silent link keeps its ping delay. That replaced a rule which kept the delay for a publisher alone.
A link that waits for the egress sends its due feedback at once, at most every 40 ms. Those bytes count towards the limit.

**Cost.** A viewer of a relay that answers but delivers nothing now leaves it after the stall timeout of 640 ms, and not after a silence. Of 600 random schedules, 58 miss P5, against 56 before.
On four seeds of `zone-survivor`, false failovers fell from 3 to 0, and the slowest video took 1.6 to 2.9 s, against 1.6 to 3.0 s.

**Tests.** `dead_relay_stays_silent_when_another_link_finds_an_overload` and `link_that_waits_for_the_egress_limit_answers_pings`.
