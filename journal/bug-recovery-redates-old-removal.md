# A recovery lapsed a member whom 0.2.0 had once removed

**Found by** a model that tested the operator's tools.

**How it showed.** The site had renewed the member since. After a data loss and the whole recovery, in either order, the member got `member_lapsed`.

**Cause.** A removal without a time counts as one just before the service's first start. The loss dropped that time, so the next check recorded a new one. And a list repeated such a removal whatever the activation said.

**Fix.** An instance remembers the start time and writes it back, and a list compares the activation with it.

That did not survive a restart of every instance, so each also stores the time in `membership.key.start`. The file holds only a value that the roster has had, with its channel and a checksum,
so it cannot date a removal earlier than the roster did. A missing or damaged file leaves the later start, with which the removal wins.

| Option | Outcome |
| --- | --- |
| The modification time of the service's key | Rejected. Any copy changes it, and the key may be older than the last removal by 0.2.0 |
| The time in the subscriber lists | Rejected. It helps only after a `sync` that follows the start, and needs a list format that 0.4.0 cannot read |
| A file of each instance | Chosen. It costs one write in an instance's life |

**Limit.** If the roster and the disks of all instances are lost together, and no `sync` has seen the renewal, nothing that survives orders the two events.

**Open.** A model that tested the fix used a list of the real 0.2.0 that had skipped the upgrade's `sync`. Such a list has the removal without a serial, so the recovery must revoke every serial up to the loss.
A serial is also its removal's date, so the renewal loses. Skipping the repetition where an activation is recorded would help only if the events come before the lists, and the order must not matter.
`renewal_survives_a_recovery_from_a_list_that_was_never_upgraded` is expected to fail.

**Tests.** `renewal_after_a_removal_without_a_time_survives_a_data_loss`, and the same with `_and_a_restart`.
