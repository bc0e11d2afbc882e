# A call through two relays stayed on a draining or failed one

**Found by** a model tester of the clients' record, and a model tester of calls.

**How it showed.** After SIGTERM to the source's relay, the call stayed until that exited 4 s later, and each party lost about 60 frames.
If only the source's datagrams to its relay were dropped, the reporter heard nothing for about 10 s.

**Cause.** A source leaves an unhealthy path only for a relay that reaches the reporter. A relay looks for the reporter only after a
signal, and the source sent none to its standby.

**Fix.** While the current link has failed, is draining or loses frames, and no standby reaches the reporter, the source sends each
standby an unselected proposal that names that relay. It starts the search, and cannot replace the current bridge.

**Tests.** `crates/client/tests/calls/paths.rs`.

**Cost.** One signal for each standby about twice a second during such a fault, and that relay's links to four others.
