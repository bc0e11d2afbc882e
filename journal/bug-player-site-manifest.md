# The web player ignored relays of the site's manifest

A model tester of the browser found that 11 of 100 loads missed the working gateway among 30 relays, and that a page which slept
through the renewal of a pinned certificate never resumed.

The player sampled 12 relays before it filtered for gateways, and read `manifest` once. It now takes all relays with a gateway, and
reads the file every 4 to 8 s while no relay is usable. Cost: those conditional requests. The tests are in `player/tests/moves.test.js`.
