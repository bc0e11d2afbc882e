# A node stayed on its old port and reported `serving`

Found by a model tester of networks. After a push that changed the roster's ports, the broadcast paused until the nodes were
restarted, while `/health` answered 200.

**Cause.** The address to listen on was computed once, from the manifest file at the start.

**Fix.** A node without `--listen` computes it for every manifest. A relay starts a second server and drains the first, which gives
its clients the manifest. A roster node restarts within the process. If the port is taken, the node exits, as it does at a start.
Always exiting was rejected on paper, because a node without a supervisor would stay down.

**Cost.** A roster node that moves recovers, as after any restart, so moving a majority at once pauses broadcasts briefly.

**Tests.** The three tests of ports in `crates/cli/tests/commands/moves.rs`.
