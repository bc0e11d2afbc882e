# Key distributors

## State

**Distributors run only in the testbed.** No file stores the channel secret and no command starts a distributor, so
every deployed viewer is admitted by its publisher. This section overrides the design below where they differ.

| Exists | Where |
| --- | --- |
| Distributors in the stream header, key streams, share labels, manifest version 3 (only if it lists distributors), `ChannelRoot`, `ChannelSecret` | `proto`: `distribution.rs`, `stream.rs` |
| Offers (Noise IK inside the link) of self-expiring shares; one store for embedded and external distributors | `e2ee/src/broadcast`: `offer.rs`, `share_source.rs`, `share_store.rs`, `key_stream.rs` |
| The viewer's choice, failover after 1.2 s (plus 0.6 s per attempt), and return | `e2ee/src/broadcast/key_sources.rs` |
| Claims: keyed 8-byte tags in a hash chain, at most 2^20 per feed | `roster/src/protocol/claims.rs` |
| `DistributorNode`, and the publisher's links to it | `client-core`: `distributor/`, `publisher/distributor_links.rs` |
| Forwarding of key streams | `relay`: `node/key_streams.rs`, `broadcast/followers.rs` |
| `distributor_count`, `old_ticket_percent`, `distributor:random`, `distributor:all`, the report's `distributor`, P1 for distributors; `sim --random` draws distributors from seed 10^12 on | `testbed` |

An independent model reviewed the design. Since then the channel root derives from the organization's seed, an expired
share is followed by the oldest usable generation, and the sender's signed heartbeat lists the silent distributors.

`home-restart.toml` at 1/100 of its size, in `sim`, one seed (54), debug build. Every expectation holds:

| | 3 distributors | none |
| --- | --- | --- |
| Join, median | 305 ms | 218 ms |
| Resume after the restart: median, p99, maximum | 482, 582, 674 ms | 520, 654, 658 ms |
| Lockout, maximum | 980 ms | 876 ms |
| Resume after a distributor's kill, maximum | 340 ms | |
| Wire ratio | 3.409 | 3.272 |
| Publisher's uplink | 298 kbit/s | 264 kbit/s |

At this size distributors cost more than they save. Their benefit at the full size is not measured.

The final model passes 10,000 long histories (longest lockout 2,724 ms). Of 2,000 histories, 491 fail without rule 10a,
9 without 10c, 107 without 10d and 1,802 without 11. **None fails without 10b**, so the model exits with 1; the failure
quoted below came from an earlier version. At first an exemption for restored memories hid the need for 10d. A bug of
the first implementation: a ticket was expanded with the key stream's ID instead of the channel's.

### Left to do, in order

1. Verification: compare `sim --random` on fresh seeds with the previous binary (the embedded distributor and the relay's
   clock batching changed); sweep seeds from 10^12; `bench`; video; the full `home-restart.toml`, and a reduced one in CI;
   viewers per relay core with key streams.
2. Planted defects for rules 1, 2, 4, 5 and 9, and for a distributor that holds a frame key. Until then nothing shows
   that the checks detect a faulty distributor. Tests of a duplicate instance, and that offers to a revoked one stop.
3. Stored formats with samples: credential version 3 (`ChannelRoot` for an admin, `Signer.channel_secret` for a
   publisher, neither for other roles), ticket version 3 (`TicketFile.channel_secret`, sealed if the ticket is issued to
   a viewer's own key), and a sample of manifest version 3. Both fields are `#[serde(skip)]`. An older admin credential
   issues tickets without a secret and says so.
4. `credential create distributor`, distributors in `manifest sign`, `blindrelay distributor` (`DistributorNode` with a
   job pool, manifest refresh, metrics), `status`, `dev`.
5. The manuals, which describe none of the new wire fields and messages: `protocol.md`, `protocol-e2ee.md`,
   `protocol-roster.md`, architecture, threat model, `testbed.md`; the changelog (new fields of `Signer`, `ViewerAccess`
   and `TicketFile`).
6. Deferred eviction of viewers that only left (rule 5). In the model: a history for 10b, the lease mode without
   distributors, and the embedded distributor's view at the draw.

Limits: the list of distributors is fixed per incarnation; the manifest shows their addresses; a key stream's header
costs a join one more round trip to the relay; no claim is exclusive for 15 s after a roster node starts.

## Design

## Problem

Every join crossed the publisher's link and CPU, and after a crash every viewer had to handshake again. On a 5 Mbit/s uplink,
21,000 listeners needed 35 s to return. No tuning removes that: 10,000 joins a second take 34 Mbit/s each way.

| Option (modelled: 200,000 viewers, one WebAssembly thread, 5 Mbit/s) | Restart | Joins/s | Why it lost |
| --- | --- | --- | --- |
| Handshake again | 136 s | 1,000 | |
| Resumption tokens | 42 s | 1,000 | The stored token key ends forward secrecy |
| Checkpoint or replica of the sessions | 5 s | 1,000 | Keys on disks and standbys |
| Public-key tree | 2.5 s after 1,000 removals | Under 1,000 | 200 removals a second take 74% of the thread |
| **Key distributors** | One round trip | 3,400 for each core | |

## Design

The **sender** seals and signs frames. A **distributor** admits viewers, and owns their sessions, a key tree and a roster feed.
Every sender has an **embedded** distributor. **External** ones are processes of their own, so their sessions outlive the sender.
Both are the same `Distributor` type. They differ in the secret that they wrap and grant:

| | Wraps | Signs updates with | Updates travel on |
| --- | --- | --- | --- |
| Embedded | The generation secret | The incarnation's key | The media stream |
| External | The generation's **share** | The key of its own incarnation | Its **key stream** |

`generation secret = KDF(share ‖ channel secret, channel ‖ incarnation number ‖ generation)`. Distributors never get the channel secret.

### Credentials, stored formats and discovery

- `Role::Distributor` is a credential for all channels. Its identity is also the process's link key.
- The manifest (version 3) lists up to 16 distributors, as it lists roster nodes. A `DistributorId` is 4 bytes of a hash of the signing key.
- `channel secret = KDF(name key, channel)`, so organization keys and administrators' files do not change. Publishers' credential files
  and ticket files (version 3) get an optional secret. A ticket for a subscriber's own key has it encrypted to that key. It is not part of the
  signed ticket, which relays and distributors see. An absent secret is `None`, never zeros.
- A publisher with a secret links to the manifest's distributors at its start, also as a standby. Its hello names the channel, and
  the distributor begins to serve it. It erases the channel after ten minutes without a publisher's link.
- `StreamHeader` gains `kind`: `Media { distributors, secret_id }` or `Keys { channel }`. The list is fixed for an incarnation. It is empty
  without a secret. A key stream's ID is `H(channel, DistributorId)`, and only that distributor's credential may sign its header.

### Messages

```text
sender → distributor (a transport link; NK authenticates the distributor's manifest key)
  Hello { credential, proof over the channel binding }
  Offer { incarnation, generation, share, first_generation }    joiners get the shares from first_generation on
distributor → sender
  Stored { incarnation, generation }                            a relay has the update with that share
  Admitted { may_refuse_keyframe }                              at most one for each offer; drives keyframe requests
viewer ↔ relay, on the viewer's one link
  KeyStream { distributor, Open | Close | Join | Request | FollowKeys }
  Announce, Reply and KeySlice as for the media stream; KeyStreamStalled(distributor)
distributor → roster
  Observe { channel, nonce, feed }                              a probe without registration or presence
```

A key update and its slices gain `label: option<incarnation, generation>`, which the commitment covers. A grant holds either epochs or
labelled shares.

For relays a key stream is a broadcast that has only heartbeats. So it has its own tree, credit, update cache and failover without new code, and
the distributor reuses the publisher's choice of the ingest relay. A worker opens it when one of its viewers does. Its incarnation number
comes from the wall clock. An instance that learns of a higher one stops, and exceeds it at its next offer. The sender has one link for
each distributor, so of two instances the one with the offers wins.

### Generations

An incarnation with distributors draws a share every 500 ms, while its own roster view is fresh. The generation is **frozen at birth**: it is
valid until 2.5 s after the sender's view at the draw. The embedded distributor wraps it at once. An external one probes the roster, and wraps
it once a majority has answered that probe. A new link gets the shares that a joiner could still need. The sender activates 450 ms after all
distributors have stored the update, without those that have stored none for 2.5 s. If the active generation expires first, one suffices.

The sender's view covers manifests. So a revoked or unlisted distributor gets no offer later than 2.5 s after a roster majority has
stored that manifest, and every share that it holds has expired by then.

An incarnation **without** distributors keeps extending its generations by roster views, and rotates only after an eviction or 10 s. Its one
distributor shares the sender's memory and clock, which is the existing argument for P3. Rotating every 500 ms would cost each viewer of every
small broadcast 20 times the slices and signature checks, and gain nothing.

### Viewers

A viewer whose secret matches `secret_id` ranks the header's distributors by a rendezvous hash of its subscriber ID. Its **key sources** are the
best three, and then the embedded one. Any other ticket has only the embedded one, as before.

- It opens the first source, and sends a clock request in parallel.
- It opens the next after 1.2 s of bundles without a new generation, or at once if its relay says that the last one's stream has stalled.
- When a source delivers a current generation, it leaves all **worse** ones. Better ones stay open. When one of them returns, the viewer
  handshakes with it after a random delay of up to 10 s.

A restart of the sender costs a viewer one slice and one clock proof. Relays batch clock requests every 20 ms for such a stream, and 40 ms toward the publisher.

### Safety rules

1. A generation that is offered seals only until 2.5 s after its share was drawn. Nothing extends it.
2. An external distributor releases a share, by wrap or grant, only under a roster view that (a) was probed after the offer arrived, and (b) covers the subscriber.
3. (a) The probe nonce hashes its predecessor and each new offer. (b) Replies state a hash of the covered lookups.
4. A commit that defers an eviction carries no share.
5. A departed viewer's record stays, subject to removal and expiry, until its path is rekeyed.
6. (a) Shares mix in the clocks. (b) Tree keys mix in the previous commit's seed, the secret and the changed leaves.
7. (a) Shares and (b) tree and session keys never reach a disk. (c) Frame nonces keep their timestamp.
8. (a) Distributors never get the channel secret. (b) Offers go only to authenticated, unrevoked distributors.
9. A viewer accepts an incarnation's frames only after that sender's proof of the viewer's own nonce.
10. A viewer without a position accepts frames from before its start only under an exclusive claim; see below.
11. A viewer returns to the best distributor that it reaches.

### Earlier runs (rule 10)

A viewer that restarts without its position must not accept a frame twice, but a first join needs the cached keyframe. One distributor
settles that from its session table. With several, the earlier run may have been at another one, or at the original of a restored snapshot.

| Option | Why not |
| --- | --- |
| Never accept a frame from before the start | Safe, but every video join waits for a keyframe. It is the fallback |
| The admitting distributor queries the subscriber's other two | Needs a mesh, and the publisher's uplink for the embedded one. One dead distributor of eight costs 3/8 of all joins 700 ms and their keyframe. A restored distributor forgets runs |
| **The roster is the witness** | Chosen: every admission already needs a roster majority |

A watcher of a channel with distributors, the embedded one's included, makes a **claim** for each hello: a lookup that is counted even if the feed
already covers the subscriber. Nodes keep claims in memory, in the feed.

- (a) A node calls a claim **exclusive** if no other feed of the channel that was probed in the last 15 s has the subscriber's prefix. With a majority
  of those, the distributor's own table decides as before. Otherwise the viewer starts at its own start, by its clock proof.
- (b) A share is released only while a majority holds all claims. View times already have that property. So each frame of the last 10 s that an
  earlier run could open has a majority whose feed was probed within 12.73 s, and any other majority meets it.
- (c) A node that started, or discarded a feed, in the last 15 s calls no claim exclusive.
- (d) Claims form a hash chain over their hellos, and a node accepts a batch only if it continues the feed's chain. That is also rule 3b. A watcher that
  sees a chain that is not its own has a twin. It takes a new watcher ID, which makes the twin's feed another feed under (a).

This needs no clock at the restored process, and not the rule that a share goes to only one instance. It costs each join a round trip to the
roster, which then learns 3 bytes of each viewer's pseudonym, as it already does during lookups.

### The device limit (rule 11)

All devices of a ticket have the same ranking, and each returns to the best source that works. So they meet at one distributor, whose limit of three
applies. The limit is exceeded only while devices reach different distributors, and for 10 s after that. Refusing a device meanwhile would need the
unreachable distributor to say whether its devices still run, and P5 gives a failover 3 s. A modified client can evade the limit, as it always could.

### Model

`experiments/key-distributors/model.py` runs symbolic histories with crashes, restored snapshots, concurrent senders and copies of distributors,
replays, and restarts of three explicit roster nodes. It checks P4 across restarts after restores too.

With all rules, none of 2,000 histories of 250 steps and 10,000 of 10 steps failed. Of 3,000 short histories, 666 violate P4 without rule 10a, 11
without 10c and 108 without 10d. Without 10b, 1 of 4,000 long ones did. Without rule 11, 883 of 1,000 exceed the device limit.
