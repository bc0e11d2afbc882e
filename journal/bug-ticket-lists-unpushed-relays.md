# A ticket listed only relays that were not in service yet

Found by a model tester of the operator's tools. After `manifest sign` had moved all relays, and before the push,
`subscriber add` exited 0 with a ticket that got no frame.

**Cause.** Tickets took their relays from the administrator's newest manifest, whether or not the nodes had it.

**Fix.** Roster nodes send an administrator their manifest whenever it differs. If its relays differ, the ticket lists a sample
of both. Listing only those in service would strand the ticket at the push.

**Cost.** Computed: such a ticket has up to 24 relays instead of 12.

**Test.** `ticket_plays_although_a_manifest_with_other_relays_is_not_pushed_yet` in `crates/cli/tests/commands/manifests.rs`.
