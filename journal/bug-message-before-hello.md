# A message that overtook a lost hello got a valid link refused

**Found by** a model that traced random schedule 91000562 of version 0.2.0, in which a wait took 4.8 s.

**Cause.** Flows are not ordered relative to each other. When the datagrams of a hello were lost, a join or media on another flow was
delivered first. The relay answered `Unauthorized` and closed the link.

**Fix.** An unauthorized link ignores the symbols of other flows until its first control block is complete. It does not acknowledge them, so
they are repaired like lost ones. The alternative was to drop the message in the relay. That loses a reliable message after its
acknowledgement, and would have covered only relays.

**Cost.** Computed: the overtaking message is sent again. No format changes.

**Test.** `message_of_another_flow_does_not_overtake_a_lost_hello`.
