# A standby replaced a healthy publisher, and waited behind a useless one

Model testers of the record and the broadcast cut the roster off for 1.3 to 2 s, which pauses nothing. The standby then took
over, after up to 8 of 10 outages. They also noted the reverse: a publisher whose probes arrived kept the channel although it got no
replies or had no relay.

**Cause.** A node measured the time since the publisher's last probe. That included the node's own outage, after which the first
probe decided, and ignored whether the publisher could serve.

**Fix.** A probe states whether its sender is ready. Only a ready publisher resets the silence, and only the intervals of up to
500 ms between the probes of ready parties add to it. So an outage of the roster or the relays that hits both adds nothing.

**Cost** (computed). A standby that starts after the publisher's death waits 1 s, and one that returns from an outage 0.5 to 1 s,
where both took over at once. A publisher without a relay for 3 s, or without a view for 3.5 s, now loses the channel to a ready standby.
So does one that returns from a common outage more than 1 s after the standby, which no node can tell from a dead one.

**Tests.** `outage_of_the_roster_is_not_the_silence_of_the_publisher`, `outage_that_affects_both_publishers_causes_no_takeover` and
the three `standby_replaces_a_publisher_*`.
