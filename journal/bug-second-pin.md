# A second pin delayed browsers

A model tester of the gateway listed each URL with an old and a new pin, as a renewal needs. When the pin in use came second, a page took
14 to 22 s to join 12 relays, and 5 to 20 s to fail over. An outdated manifest on the player's site, whose pins precede the ticket's, delayed
joins by up to 26 s. Native clients warned of an untrusted certificate.

Each pin was a gateway of its own, so every relay cost a failed handshake, and [Chromium's penalty](bug-webtransport-throttling.md) for it.
`TunnelRouter` now merges the pins of a node's URL into one `GatewayTarget`, and both drivers accept any of them. No certificate is accepted that
was not accepted before.

Cost: `TunnelAction::Open` has another type. No format changes.

Still open, with no fix tried: an entry without a pin remains a separate attempt, because a browser checks either hashes or authorities. If it precedes or
follows a pin of the same URL, and the first of the two fails, each relay still costs a penalty.

Tests: `one_attempt_has_all_pins_of_its_url_and_no_others`, `second_pin_of_a_gateway_is_accepted_without_a_certificate_warning`, and
"a gateway's second pin costs no failed handshake" in `player/tests/handshakes.test.js`.
Expected to fail: `unusable_entry_without_a_pin_costs_one_failed_handshake_for_all_relays`.
