# A studio stayed paused after the roster had returned

**Found by** a model that checked a recorded history.

**How it showed.** With pinned certificates, a studio was live again 25 s after an outage of 35 s of the roster's gateway. After two of three nodes had been cut off for 12 s, it made no further attempt in 115 s.

**Causes.**

- The relays' datagrams made the page count as connected, so it [paced](bug-webtransport-throttling.md) the roster's gateways like spare ones, at 20 or 100 s.
- That interval began anew at every handshake, also at those with which a relay's tunnel replaces its idle sessions.
- With a camera on, each tunnel opened eight sessions, also to roster nodes and key distributors.

**Fix.** While a publisher starts or is paused, it retries the roster after 1 s, and then after half of the time so far, but at least 4 s. It does so up to 11 failures. A working tunnel's further sessions
postpone no retry, and only a relay's tunnel gets them for video.

With pinned certificates, one run each, the studio was then live 4.1 s after an outage of 12 s, and 14.7 s after one of 35 s.

A model that tested this found that those failures delayed later handshakes until the broadcast moved to TCP, also where the free probes would have found the roster. If a working gateway answers a probe, the limit is now 4.

**Cost.** After a long outage of a roster that cannot be probed, Chromium delays a handshake with a relay by up to about 4 s for five minutes.

**What remains.** Only a handshake shows that such a gateway is back, and Chromium allows too few of them to learn that within 3 s. A gateway with a trusted certificate and TCP is probed every 2 s at no cost.

**Tests.** Four in `connector.test.js`, one of them an expected failure, and `striping.test.js`.
