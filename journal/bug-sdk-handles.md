# A dropped call kept sending, and other faults of the SDK

**Found by** a model tester of the SDK, with programs of their own. No attempt failed, and no cost was measured.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A source still heard the reporter 20 s after the reporter's `Call` was dropped | Each `CallHandle` that waited for backpressure held the driver, whose drop requests the stop | `Call` requests the stop when it is dropped | `dropping_a_call_hangs_up_while_its_handles_wait_to_send` |
| A listener that read its list with `InviteList::load` connected a revoked invite after a restore of the list | Only the commands read the records of revocations | The records are part of `store`, and `load` applies the revocations. Confirmations need the credential, so a program checks those itself | `restored_invite_list_loads_without_its_revoked_invites` |
| 160 of 200 padded data frames were lost on a lossless link | The backlog counted payloads without their padding | Calls and publishers count both | `padding_counts_in_the_backlog` |
| After `close`, 5 to 22% of the starts on the same address failed | `close` returned before the socket was dropped | It returns after that | `close_returns_after_the_socket_is_closed` |
| After a cancelled removal, `read_states` said `Active`, and an issue failed with `Removed` | It did not read the removal bound | It returns `Unknown` | `no_ticket_is_issued_within_the_bound_of_an_interrupted_removal` |

A viewer with an outdated stored manifest [joined late](bug-outdated-manifest-delays-join.md).

The second fix first imported a module that only the workspace's features enable, so that no program could compile the SDK, as a model check of the manual found. `.ci/run` now builds the crate alone.
