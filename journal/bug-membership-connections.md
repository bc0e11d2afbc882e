# Connections without a token blocked the membership service

A model that tested the limits found both faults on the real service.

**How it showed.** Beside 4,200 keep-alive connections without a token, a lapse got no answer in 15 s, while `/health` said `serving`. With a limit of
1,024 descriptors, bursts of 2,000 valid requests got 401 for up to half of them. A site does not repeat a 401, so those lapses were lost.

**Cause.** Whoever connected held one of 4,096 permits, and any request renewed its timeout. A client that never read held its permit for good. The limit
ignored the process's descriptors, and the failed read of the token file counted as an empty file.

**Fix.** A request without a valid token ends its connection. The limit fits the descriptors. At the limit, a new connection evicts one that has had no
request with a valid token in progress for 2 s, those that never had one first. An unreadable or invalid token file gives 503 `no_tokens`, also in `/health`.

**Rejected.** Evicting the oldest connection at once, as the metrics server does. In a burst of valid requests, the oldest has often not been read yet.

**A second find.** A model that tested the fix reopened each of 12,000 connections as soon as it was evicted. The 2 s limited the service to 2,048 new connections a second, and a quarter of the lapses
failed or took over 3 s. An address with over 64 connections without a token now gets 0.5 s, and the kernel's queue holds 4,096.

**Tests.** `crates/cli/tests/commands/membership/connections.rs`.
