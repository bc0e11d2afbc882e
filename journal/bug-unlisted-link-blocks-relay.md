# A manifest change left the publisher without a usable relay

Found by a model tester of broadcasts.

**How it showed.** Of two relays, one was dropped from the manifest and listed again, and later the other died: no frame in
40 s. A manifest that gave both relays a new address ended the broadcast of `publish --standby` for good.

**Cause.** The relay selector marked a link whose address had left the candidates, and nothing cleared the mark. Such a link
never counted as healthy, and it forbade a second link to the same key. Only a third relay could replace it.

**Fix.** Listing the address again clears the mark. A link to an unlisted address forbids no other link. If its relay is listed
at another address, it keeps its rank and serves until a new link does, so an unreachable new address ends no broadcast.
Viewers, call parties and child relays use the same selector. Counting links to dropped relays as healthy too was rejected on
paper: the listed relays refuse those, so the publisher would report `live` and block a standby while nobody can watch.

**Cost.** Computed: one handshake for each link to a moved relay, and a second copy of the stream until the new link has caught up.

**Tests.** `crates/session/tests/selector/moves.rs`.
