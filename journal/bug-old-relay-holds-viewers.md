# Earlier tickets did not follow a move of all relays

Found by model testers of the gateway and of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the old relays still running, an earlier ticket got no frame in 40 s | A push reaches only listed nodes, and a client searches only while no relay answers | Relays [ask the roster](bug-relay-misses-revocation.md). That fails if the roster has moved too, so nodes also ask the bootstrap names |
| 5 of 9 browsers stayed paused although the site had the new manifest | The player used that file only until a relay supplied any manifest | It merges the two |
| `manifest sign` stranded tickets without a warning | It took a bootstrap name of the previous version to be in every ticket | It assumes that only of version 1 |

Starting the player from the site's manifest was rejected on paper: an outdated site would hide the relays of a newer ticket.

**What no fix covers.** An old relay whose peers have all moved, in a cluster without a bootstrap name, knows no address that has the
new manifest. The operator must copy the file to it.

**Cost.** Computed: each node looks up the bootstrap names every 5 s, and a cluster at most ten times a second. A manifest does not
record when a name was added, so the warning also appears where every ticket has the name.

**Tests.** The two tests of bootstrap names in `crates/cli/tests/commands/moves.rs`, and `player/tests/moves.test.js`.
