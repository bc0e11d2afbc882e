# A second pin delayed browsers

A model tester of the gateway listed each URL with an old and a new pin, as a renewal needs. When the pin in use came second, a page took
14 to 22 s to join 12 relays, and 5 to 20 s to fail over. An outdated manifest on the player's site, whose pins precede the ticket's, delayed
joins by up to 26 s. Native clients warned of an untrusted certificate.

Each pin was a gateway of its own, so every relay cost a failed handshake, and [Chromium's penalty](bug-webtransport-throttling.md) for it.
`TunnelRouter` now merges the pins of a node's URL into one `GatewayTarget`, and both drivers accept any of them. No certificate is accepted that
was not accepted before.

Cost: `TunnelAction::Open` has another type. No format changes.

An entry without a pin remains a separate attempt, because a browser checks either hashes or authorities. The kind of entry that opened last
is now tried first at every node, so only the handshakes before the first success can fail for this reason.

Tests: `one_attempt_has_all_pins_of_its_url_and_no_others`, `second_pin_of_a_gateway_is_accepted_without_a_certificate_warning`, and
"a gateway's second pin costs no failed handshake" in `player/tests/handshakes.test.js`.
For entries without a pin: `unusable_entry_without_a_pin_costs_one_failed_handshake_for_all_relays`.
