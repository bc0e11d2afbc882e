# Disk snapshots undid removals that publishers and lists had seen

The model that fixed [restored databases](bug-restored-roster-database.md) recorded both cases as left open.

## How it showed

- After a rollback of a majority whose later writes no peer had seen, the roster served. A running publisher refused the removed tickets,
  but its successor or next incarnation admitted them. `status` reported a healthy cluster beside a list that recorded the removals.
- A node's snapshot from when it was the whole roster confirmed removals alone, while the new members kept dialing it.

## Cause

A snapshot keeps file identities, so the only evidence is outside the nodes. Publishers could not write it, commands other than `list` and
`sync` compared only their own names, and a node refused unknown keys without looking at their manifest ID.

## Fix

A node signs the revocations that it sends. The publisher returns these receipts if the node's log no longer reaches the position at which
they were signed. The node merges only its own signatures for the credential's channel, so a publisher still cannot remove anyone.

Every `subscriber` command that writes also compares all removals of its list, and restores the lost ones. `status` compares them and exits with 3.

A node that refuses another node with a newer manifest ID fetches the manifest from that address. It needs only the organization's signature.

Rejected without a build:

| Design | Why not |
| --- | --- |
| A publisher writes registers | A stolen credential could void every ticket for good, and fill the roster for all channels |
| A publisher's evidence stops the roster | One channel's credential would stop every channel, and nothing would be restored |
| A publisher returns all receipts after each restart of a node | The whole history would cross its uplink in an ordinary fault |
| An unknown node sends manifests on its link | Unauthenticated links are limited to 4 KiB messages |

## What no fix covers

A restored node that has heard from no witness is in a state that also occurs after a plain restart, in which it must serve: there may be no
publisher, and no command may run. So a removal is missing until a witness reaches the node, and for good if every witness is rolled back or
gone. The same holds for a node of an earlier membership until it gets the new manifest. What it confirms meanwhile reaches the new roster
if it is a member.

Receipts from before an accepted loss were ignored until [a later fix](bug-receipts-after-accepted-loss.md).

## Cost

All computed. Probes, and replies without revocations, are unchanged. A reply with revocations gains a signature and 65 to 68 bytes. A
publisher sends one short request after a node's restart, and all of that node's receipts after it has lost its disk. It keeps about 40 bytes
for each revocation, and for each node 20 more plus 112 for each receipt. `status` and the writing commands read one register for each
subscriber whom the list records as ever removed; `remove` does so after its confirmation. A restored removal shows as `unknown`.

## Tests

`crates/roster/tests/roster/witnesses.rs`, `node_merges_only_its_own_unchanged_receipt_from_a_publisher_of_that_channel`, and
`crates/cli/tests/commands/rollbacks.rs`.

**Open.** A readmission during a rollback that nothing has noticed yet gets a serial below that of a lost later removal, and is voided when the removal
returns. That errs toward refusing access, and [a fix was reverted](readmission-order.md). `readmission_during_an_unnoticed_rollback_survives_the_lost_removal` is expected to fail.
