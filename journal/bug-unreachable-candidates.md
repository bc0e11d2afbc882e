# Clients chose relays that they could not reach

Model testers of the clients, of calls and of broadcasts found these with the real commands.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With 3 gateways among 60 relays, 4 of a failed relay's 10 viewers on TCP never resumed | The 24 candidates ignored gateways and address families | The sample has up to 24 of each kind. A full candidate stays if a reserve lacks one of its capabilities |
| There, no call on TCP resumed | An invite guaranteed one gateway, and unanswered UDP spent the rest of the relay limit | Tickets and invites list four relays of each kind |
| By reading, an earlier invite with one gateway still did not fail over | Unanswered UDP spent all six relays before the manifest arrived | One relay is reserved until then. If no relay answers, the manifest search takes it after 3 s |
| A party with `--interface` tried 5 relays, and one with a single address family as few as 2 | The limit reserved a relay for names that are never looked up, and counted relays without a route | No reserve for a bound party. Routable families come first, and are checked twice a second |
| Viewers on TCP or with a `bind_address` missed an added relay | The manifest search had only an unbound UDP socket | It obeys the binding, and uses up to four gateways |
| `manifest sign` was silent about a replaced address in version 2, and about a new pin | It assumed that every client reaches every address, and ignored gateways | It warns of each lost address and WebSocket gateway |

## Cost

Tickets grow where few relays have a gateway or an address family. Bound clients now search during a silence too, without
name lookups, and a call party within its relay limit.

## What remains

- A ticket with an outdated pin still fails without UDP. Ignoring the pin was rejected, since it would void the operator's setting.
- No test covers the rule that keeps a full candidate.

## Tests

`candidates.rs` and `full_relays.rs` of the client's `sdk`; `refused_viewer_on_tcp_finds_an_added_relay`,
`party_with_an_interface_reserves_no_relay_for_a_bootstrap_name` and the `sign_warns_` tests of `commands`; and
`tickets_and_invites_list_several_relays_of_each_rare_kind` and `invite_with_one_gateway_leaves_room_for_a_second_one`.
