# Two publishers went live under one incarnation number

**Found by** a model that tested the core on real processes.

**How it showed.** A publisher 300 ms from the nodes was restarted during its standby's takeover. In about one restart of four, every viewer stayed black until the next restart, while `status` said `live`.

**Cause.** Both read the same highest incarnation and reserved the same number. The roster orders equal numbers by key, so both went live in turn. A share's label has only the number, so viewers gave the successor's shares to its predecessor.

**Fix.** A node acknowledges a number for one key only. For a second, higher key it reserves the next number, and that publisher writes it when a probe shows it. The two majorities share a node, so live numbers differ.
The node also remembers the last reservation that it was sent, because a sync can replace the stored one before the second write arrives.
A number can still repeat if that node restarts within the round trip, or the roster loses its data. A viewer then gives the shares to the announced incarnation, and recovers by changing its distributor.

**What else uses the number.** By reading:

| Use | With equal numbers |
| --- | --- |
| Frame keys and nonces (P2) | Safe: each process draws its own shares and secrets. The number only adds to the derivation and the metadata |
| Order and duplicates (P4) | Safe: positions, subscriptions and relays' caches compare the key too, and each bundle, update and clock proof is verified under it |
| A distributor's shares, `Stored` reports, key cursors | The successor's first shares were dropped or misattributed, which cost seconds |
| Receipts, caption IDs, the roster's record of a publisher's end | A receipt could count for the wrong publisher, a caption be taken for a repeat, or an end be recorded early |

Unique numbers repair all of these, which a key prefix in the label would not. That would also have changed the wire format for relays and viewers.

**A wrong first version.** A publisher adopted its new number only while it still had an attempt. Of three standbys, one could drop its attempt for a rival's new number before it saw its own, and a takeover took 2.54 s against a bound of 2.5.

**Cost.** The second of two colliding publishers needs one more round trip. Messages are unchanged. A standby of release 0.4.0 treats its new number as a rival's, so several of those can collide repeatedly: upgrade them before the roster.

**Tests.** `concurrent_publishers_register_different_numbers`, `number_is_acknowledged_for_only_one_key`, `viewer_follows_a_successor_with_the_same_incarnation_number` and
`viewers_play_after_a_restart_during_the_takeover_of_a_standby`. The simulator had missed it, because both of its publishers were standbys on equal links.
