# A new feed waited for the cache index of the previous call

A model that ran random schedules found it (`random-9100215`, 1 seed of 60): after a source's restart, the call was connected and the source got no frame for 13 s.

**Cause.** A link returns the cache index of its oldest unacknowledged batch when the feed abandons it. A new call or incarnation has a new cache that counts from 0, while the link still holds batches of
the previous one. If the new feed abandoned those, for a lost long datagram or a lower layer, it continued at the old index. It then sent nothing for about as long as the previous call or broadcast had lasted.

**Fix.** An index beyond the feed's own position is another feed's, so the feed goes back to where it started. Abandoning the old batches at each new cache lost, because they can be the last frames of a broadcast.

**Test.** `new_fanout_continues_after_the_link_abandons_the_batches_of_the_previous_one`. The schedule's trace shows a feed that started and then sent nothing; it was not rerun at that commit with the fix.
