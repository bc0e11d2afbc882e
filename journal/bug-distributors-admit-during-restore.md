# Distributors admitted removed subscribers while the publisher restored their removals

A model that tested the core found it on real processes.

**How it showed.** All roster disks were restored from snapshots that lacked 12,000 removals, and the distributors restarted. The publisher, which had seen the removals, kept running.
Removed subscribers then decrypted new frames for up to 9 s after it was live again.

**Cause.** The publisher drew keys as soon as a majority answered, while it returned about 128 removals to each node every 100 ms. Its own list protects only its embedded distributor.

**Fix.** A node gives the publisher no view time until it has every removal that it has signed. The next receipts follow each answer at once.

**Cost.** After a rollback of a majority, the broadcast pauses for about one round trip for each 128 lost removals. After an ordinary restart, a node counts up to one probe later.

**Test.** `publisher_gets_no_view_from_a_roster_that_lacks_its_removals`.
