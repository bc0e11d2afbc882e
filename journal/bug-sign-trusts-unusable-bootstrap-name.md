# `manifest sign` did not warn when tickets lost their bootstrap name

Found by a model tester of broadcasts. In each case, `sign` and `push` printed no warning, and earlier tickets reached no relay.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The relay got a new port, and the `bootstrap` line kept the old one | Any name in both manifests counted as a way to the relays | A name counts only if a relay has its port. The warning lists the others |
| Version 2 moved the relay and added a name, and version 3 dropped the first name | One remaining name counted for all tickets | From version 3 on, every lost name gets a warning |

A search for the same mistake found that a relay's address could be replaced in two such steps. That warns too.

**What no fix covers.** An operator can remove every address and name that a ticket has, and `sign` cannot know of later changes in DNS.

**Cost.** `sign` sees only the previous manifest, so it also warns where every ticket has a remaining name or address, and where a
bootstrap name's port is forwarded to another.

**Tests.** `sign_warns_if_the_relays_leave_the_port_of_the_bootstrap_name` and `sign_warns_if_a_name_or_address_is_replaced_in_two_steps`
in `crates/cli/tests/commands/moves.rs`.
