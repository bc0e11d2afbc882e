# One roster node that answered UDP prevented the TCP fallback

**Found by** a model tester of the connectors.

**How it showed.** An office reached one of three roster nodes over UDP, and all gateways. `publish` stayed `paused`, and `subscriber remove` exited with 3.

**Cause.** Any node's answer ended the fallback of its group, but a client needs a majority of the roster.

**Fix.** Each roster node's silence is tracked, and the group falls back while the silent nodes leave no majority. No attempt failed.

**Cost.** While a majority is really down, clients also contact the roster's gateways.

**Test.** `roster_client_falls_back_exactly_while_no_majority_answers_udp`.
