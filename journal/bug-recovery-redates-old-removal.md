# A recovery lapsed a member whom 0.2.0 had once removed

**Found by** a model that tested the operator's tools.

**How it showed.** The site had renewed the member since. After a data loss and the whole recovery, in either order, the member got `member_lapsed`.

**Cause.** A removal without a time counts as one just before the service's first start. The loss dropped that time, so the next check recorded a new one. And a list repeated such a removal whatever the activation said.

**Fix.** An instance remembers the start time and writes it back, and a list compares the activation with it.

**Limit.** If every instance has restarted and no `sync` has seen the renewal, nothing that survives orders the two, so the removal wins. The tester's script restarts the service, and still shows the fault.
The modification time of the service's key would be such an order, but any copy changes it.

**Test.** `renewal_after_a_removal_without_a_time_survives_a_data_loss`. The same with `_and_a_restart` is expected to fail.
