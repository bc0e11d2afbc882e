# Firefox returned late from an outage of its gateways

**Found by** a model that tested the pages.

**How it showed.** With UDP blocked and the relay down for 30, 90, 120 and 150 s, a player was back after 14, 28, 15 and 46 s, and a desk after up to 30 s. A studio whose roster was down for 230 s, and which
probes it with WebSockets, was live after 33.5 s and 7.0 s.

**Cause.** As RFC 6455 suggests, Firefox delays a WebSocket to a URL that has failed. The delay grows by half with each failure, up to 60 s, and the page retried every 2 s.

**Fix.** After four failures in Firefox, `web-socket.js` first sends a plain HTTP request, which has no such delay, and opens the WebSocket only if that gets any answer. A gateway answers 426.
In case a network refuses only the request, an attempt without one follows whenever the outage has doubled, and at least every 120 s.

With the tester's scripts, the player and the desk were then back within 2.2 s after 90 s and after 150 s, one run each, and the studio after 0.9 s and 0.2 s.

**Options that lost,** without a trial. A new path for each attempt would fail behind a reverse proxy that matches the path.

**Cost.** One more connection after such an outage. Behind a reverse proxy that answers while its gateway is down, Firefox's delay remains.

**Tests.** `web-socket.test.js`, on a model of that delay.
