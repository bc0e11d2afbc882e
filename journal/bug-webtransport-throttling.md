# Chromium throttled the player's WebTransport

A model tester of the gateway found that an outage of 8 s kept the player black for 295 s, and that waiting beside a dead gateway
prevented a later failover. Chromium counts failed handshakes for 5 minutes, and doubles its delay with each. The player retried every
gateway every 2 s, and abandoned delayed handshakes, which counted too.

`player/src/connector.js` now paces the handshakes of the whole page. It holds them back while the site is unreachable too, and never
abandons one. `player/tests/connector.test.js` checks it against a model of the throttle.

Cost: a gateway that failed repeatedly is retried every 100 s while another works, and every 60 s while the site is down. A page
without a connection sends up to two `HEAD` requests a second.

A model tester of the player found that the pings of a relay without the stream counted as a working gateway, so a page could not leave that relay
for 100 s. For 10 s after its last frame, a page now retries failed gateways as if it had no connection, up to 6 penalties.
The same tester found that Debian's Chromium 156 also counts the first failure at each address. With 12 relays or more, a page stayed black for
up to 27 s after its network returned. Every failure now counts, and untried hosts are paced from the sixth on. That case now takes 3.4 to 4.1 s (4 runs on a
loaded machine), so it still misses P5. Pacing from the fifth or fourth host took 3.4 to 4.0 s and 1.6 to 3.5 s, and would slow a failover past a dead zone.

Still open: about 9 failures in 5 minutes cannot cover a long outage of all gateways at intervals of under 3 s, if the site stays
reachable. Rejected without a trial: reloading the page, which loses full screen, and probing the gateway over TCP, where a pinned
certificate fails like a dead host.

Measured: the failover takes 0.11 s. After network outages of 8, 15 and 40 s that include the site, playback resumes in 0.26, 0.39 and
0.82 s. `player/tests/handshakes.test.js` checks that the built page holds its handshakes back.

## The expected failures

`browser-resume-after-outage`, whose site stays reachable, used an outage of 15 s. That is where the fault begins: the page took 4.0 s
after the first fix, and under 3 s in all seven attempts of a later CI run. After 30, 40 and 60 s it takes 9.5, 25 and 24 s (one run each),
so the script now uses 60 s, with the same limits.

Outages of 15 to 75 s that include the site took 0.5 to 6.9 s on a loaded machine. Traces of the handshakes showed two causes:

- With many relays, an outage costs 7 penalties, so each handshake takes about 0.7 s. They run one at a time, oldest request first. In one
  trace the third session was the first that the viewer used. Serving the newest first would also reverse the order of a join; it has no valid measurement.
- If the site's packets were dropped and not refused, its first answer came up to 4.3 s after the network's return, with 4 relays too.
  Presumably the probes wait for TCP connections that are in backoff.

Penalties add up, so a second script had five outages. With 12 or 24 relays, 3 or 4 of them missed 3 s in each of five runs, and
the worst took 4.2 to 15 s. With 4 relays the five took 1.0, 1.7, 2.0, 3.0 and 3.1 s.

## Outages of the page's own network

The fifth and sixth untried host now need a sign of a network: an answer of the site, or a message that arrived after the request. The one handshake that a page
started in the first second of each later outage needs that too. Five outages then cost 4 penalties instead of 9. With 24 relays, Chromium resumed after
0.4 to 1.5 s, against 1.7 to 4.6 s before (five outages each). With silently dropped packets and 4 relays it took 0.6 to 1.8 s (three outages of 20 s).

Cost: if the site is unreachable too, a failover passes only four dead hosts at once.

## What is the browser's

`player/tests/measure-throttle.js` uses none of the player's code. In Chromium 156, a handshake with a working gateway on loopback took:

| Failures before it | 1 | 4 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ms | 24 | 134 | 247 | 412 | 934 | 2,629 | 3,817 | 6,657 |

That matches `web_transport_throttle_context.cc` in Chromium's source. A page learns that a gateway without a trusted WebSocket is back only from a handshake. To learn it within 3 s,
it must fail one every 3 s, and after the ninth the browser's delay alone exceeds the bound. So no pacing covers an outage of the gateways that lasts 30 s.
