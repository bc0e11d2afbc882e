# Distributors admitted removed subscribers while the publisher restored their removals

A model that tested the core found it on real processes.

**How it showed.** All roster disks were restored from snapshots that lacked 12,000 removals, and the distributors restarted. The publisher, which had seen the removals, kept running.
Removed subscribers then decrypted new frames for up to 9 s after it was live again.

**Cause.** The publisher drew keys as soon as a majority answered, while it returned about 128 removals to each node every 100 ms. Its own list protects only its embedded distributor.

**Fix.** A node gives the publisher no view time until it has every removal that it has signed. The next receipts follow each answer at once.

A first version also discounted a node that had recovered from its peers, since its new log covers no receipt. A model that tested the fix then stopped a second node, and the broadcast
paused for 8.5 s. A node now counts at once if another, which needed no receipt, has answered since.

**Cost.** After a rollback of all disks, the broadcast pauses for about one round trip for each 128 lost removals. After an ordinary restart, a node counts up to one probe later.

**Tests.** `publisher_gets_no_view_from_a_roster_that_lacks_its_removals` and `node_that_has_recovered_from_its_peers_counts_at_once`.
