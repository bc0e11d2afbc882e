# Nodes ignored a publisher's receipts after an accepted loss

The model that added [receipts](bug-roster-disk-snapshots.md) left this open.

**How it showed.** After `--accept-data-loss`, the running publisher refused a removed ticket, and its successor admitted it.

**Cause.** Nodes skipped revocations below the gap serial, on the guess that a merge would keep `sync` from repeating the removal.

**Fix.** They merge all. The guess was wrong: `sync` also repeats a removal in the state `unknown` if a ticket was issued since the loss.

**What no fix covers.** A node with a new key cannot verify its predecessor's receipts, unless it trusts a key that the manifest has dropped,
perhaps after a theft. The lists restore those removals.

**Cost.** None: publishers already sent these receipts.

**Test.** `publisher_restores_a_removal_after_an_accepted_loss`.
