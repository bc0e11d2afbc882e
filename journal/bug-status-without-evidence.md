# `status` took a lack of evidence for a result

Found by models that tested the operator's tools and the core.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With a monitor's credential it was healthy after an accepted data loss, while a removed ticket played | It skipped every list that it could not open | It warns about each, and exits with 3 while the roster lacks that channel's `sync --record-local-list` |
| It called a live channel `offline` if it reached no node | That was the last branch | `offline` needs a roster majority or every relay; otherwise it is `unknown` |
| A distributor behind a closed firewall was `serving` until a publisher linked | Only a channel has links, and no channel had a fault | Without a channel, it sends manifest probes from its own socket every 2 s, to the roster and up to five relays |

The probes belong to the process and not to `DistributorNode`, so the simulator's traffic is unchanged.

**Limits.** A monitor cannot notice a disk snapshot, since only the list shows it.

**Tests.** `monitor_reports_a_channel_until_it_has_recovered_from_a_data_loss`, `status_that_reaches_no_node_does_not_call_a_channel_offline` and
`distributor_without_a_publisher_is_stalled_while_it_reaches_no_roster_or_no_relay`.

## Channels from after the loss

A model that tested the fix created a channel after a recovered loss. It has no record of a recovery either, so a monitor reported it. So did an administrator once the channel had a removal,
because the list drops a removed ticket's serial.

A record in the roster would be no fix: a second directory may create the same channel while the first one's list still has lost removals. The fact belongs to one list. So a list that gets its first
history after a loss starts with that loss's gap serial, in a line outside the encrypted record. Earlier releases ignore the line, and drop it when they write, which only brings the report back.
Whoever can forge the line can also delete the list, which silences `status` too.

The first version gave the line to a list that had only the names from a `sync`, as a model that tested it found. Those now count as history, also for an administrator (`list_with_only_names_from_before_a_data_loss_is_reported`).

A list that was lost with the roster and created again looks the same. No file then knows of its removals, so [the recovery](../docs/operations.md#lost-databases) has the operator repeat them.

**Tests.** `monitor_does_not_report_a_channel_from_after_a_data_loss` and `channel_from_after_a_data_loss_is_reported_only_after_the_next_loss`.

## An administrator's exit code

For a while an administrator's `status` also exited with 3 until the recovery, since another directory may have the lost removals. That broke three reproductions of earlier bugs.
They follow 0.4.0, whose exit code is 3 only in a directory whose removals are missing, and wait for 0 between `--accept-data-loss` and the `sync`. An operator's script would wait in the same way, and never recover the channel.
One exit code cannot serve both, so it is 0.4.0's again, with a warning. `status_fails_while_another_directorys_removal_is_lost` is expected to fail.
