# Successive failures of gateways delayed a page's failovers

A model tester of the player killed the page's relay and gateway every 15 s, in a cluster of three with only `https://` URLs.
From the fifth on, failovers took 3 to 15 s.

The viewer reconnects to a gateway whose session has ended. That handshake failed, and [Chromium's penalties](bug-webtransport-throttling.md)
added up. A session that ends without the page closing it now marks its gateway as failed, so that handshake is paced like any retry.
The 12 failovers of the tester's script then took 0.3 to 0.8 s.

Cost: once a page has used its free penalties, it returns to such a gateway only after 0.5 s without a frame, or within 100 s.
Not measured: hosts that fail silently, whose sessions the page closes itself. The test is in `player/tests/connector.test.js`.

A model tester of the fix left one relay of three dead. The second failover then took 3.5 s, and the eighth 14.7 s. The one urgent handshake went to
the URL that failed least recently, which was the dead relay's. It now goes to the one with the fewest failed handshakes. That has a test in the same file, and was not measured in a browser.
