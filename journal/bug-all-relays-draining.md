# A publisher stopped sending while all relays were draining

**Found by** random schedule 18 in CI, after a change of timing.

**How it showed.** All three relays began to drain at once. Their viewers got no frame for 7 s, although the relays still served them.

**Cause.** The publisher left its ingest relay for a standby whose own notice of the drain was still on its way. Without a healthy link
it then granted no subscription, not even that relay's.

**Fix.** It grants subscriptions for its last choice too. The schedule's longest judged wait is now 0.55 s. No attempt failed, and there is no cost.

**Test.** Seed 18 of `random_fault_schedules_keep_every_promise_and_recover`.
