# Lists showed void tickets and revoked credentials as active

Model testers of the roster and of the operator's tools compared `subscriber list` with what each ticket decrypted. It showed `active`
after the issuer's revocation and for another directory's expired ticket, and `expired` after another directory's renewal.
`credential list` showed a revoked credential as `active` in a restored directory, and `sync` reported a member with an
expired ticket as kept, without a word. Its plan now names such members.

The state came from the roster's `active` and the local expiry alone, and a missing expiry counted as valid. Nothing recorded the
issuer. `credential list` did not read the manifest, which it now does.

The list now records each ticket's serial, expiry and issuer. The roster records the expiry and issuer of every ticket but a
subscriber's first. So the directory that issued the first knows all of them, and reports `active`, `expired` or `issuer-revoked`. Any
other reports `active` if it knows a valid ticket, and otherwise `unverified`, as all do for tickets from before a data loss.

| Rejected option | Why not |
| --- | --- |
| Local records only | `expired` could never be known, since any directory may have renewed |
| The expiry in every register | It lengthens every read and sync, and one maximum cannot survive the revocation of its issuer |
| Recording first tickets too | It halves the capacity of every roster. [A later fix](bug-valid-ticket-listed-as-void.md) accepted that |

The cost, computed: a renewal or readmission is two more writes, and takes one roster entry for each subscriber and renewing credential. Roster
nodes learn the expiry of renewals.

Earlier releases recorded no issuer and no renewal, and nothing else holds them. Their tickets are shown by their local expiry until they
are renewed, with a warning if the manifest revokes any credential.

The test is `state_follows_the_tickets_of_every_directory` in `crates/cli/tests/commands/states.rs`.
