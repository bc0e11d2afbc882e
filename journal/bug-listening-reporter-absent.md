# A listening reporter was reported as absent

Model testers of the clients and of the core found that a reporter whose network reached only low-ranked relays could not be called: the
reporter showed `waiting`, and the source `absent`. A reporter without UDP reached no relay if the 16 best-ranked had no gateway.

## Cause

Three prefixes of the line's ranking disagreed: a reporter chose among 16 relays, a source among 6, and a relay looked for the reporter at 4.
No answer from those was taken for absence.

## Fix

A relay that has had no route to the reporter for 1 s asks all other relays, 12 at a time (`line/scan.rs`), which shows the source's
address to none of them. It sends the new presence `NotFound` after a pass, and only that makes a source report `absent`.
A client's candidates include two relays with a gateway, whatever their rank (`relay_subset.rs`).

Rejected without being built: more links from the source, which [discloses its address](bug-address-disclosed.md), and lasting links to all
relays for each waiting source.

## Cost

One value in the protocol. While a source dials an absent reporter, each of its relays makes one handshake with every other relay, with a
pause of 10 s between passes, and a worker starts at most 120 of these a second (computed, for relays with one address). A batch with a
dead relay takes 2 s, which delays `absent`. A reporter who starts later at a low-ranked relay is found by the next pass.

A reporter whose relays answer none of the source's relays still counts as absent: nothing distinguishes them from dead ones.

## Tests

`source_reaches_a_reporter_at_any_relay_and_never_calls_it_absent` and `reporter_that_no_relay_has_is_absent_within_3_seconds` in
`crates/client/tests/calls/relay_limit.rs`, and the unit test of `relay_subset.rs`.

## A bug of the fix

A model tester of this fix found that a relay which a scan prefers displaces the fourth best from the transit's links, while later passes
still skipped that one. They now start one rank earlier, at the cost of one handshake for each pass. Test:
`source_follows_a_reporter_to_the_relay_that_a_scan_has_displaced`.
