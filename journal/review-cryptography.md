# Review of the cryptography

The reviewer is a language model that wrote none of the code. This is not an outside audit. It read the source of `proto`,
`sframe`, `e2ee`, `transport`, `relay`, `roster`, `net`, `erasure` and `client` against RFC 9605, the Noise specification
and invariants I1 to I9. It knew the two specifications from memory; the conformance tests compare SFrame with the
published vectors and another implementation.

It found no way for relays and subscribers to read or forge a frame, repeat a nonce or outlast a removal. Most findings let
one hostile party deny service to others.

## Fixed

Each test was run against the code before its fix, and failed. Where a fix added a function, the old behavior was put
behind that name.

| Finding | Fix | Test |
| --- | --- | --- |
| Call renewal kept the signal keys. Whoever stole them once could end the call or take over any later renewal | Renewal derives new signal keys from the chain key | `stolen_signal_keys_stop_working_after_a_renewal` |
| A viewer accepted frames of a revoked publisher until a successor admitted it, which a relay could prevent | A manifest that revokes a publisher erases that incarnation's keys | `viewer_accepts_nothing_from_a_revoked_publisher_…`, `revoked_incarnation_is_not_accepted_again_…` |
| A stolen publisher credential could register incarnation 2⁶⁴ − 1. No revocation undid that, so the channel was unusable for good | Roster nodes refuse numbers above the Unix time plus 2³² | `publisher_cannot_register_a_number_…` |
| A relay that had collected 16 first messages of a viewer could replay them to fill the ticket's unconfirmed sessions, and so lock it out on every relay | Handshakes are numbered, and a later one displaces the earliest | `replays_of_earlier_handshakes_do_not_lock_a_ticket_out` |
| A listener counted first messages against an invite before authentication. Its standby relay could block that invite on the honest relay too | The rate and the candidates are limited for each link | `replayed_handshakes_on_one_link_…` |
| Any relay could subscribe to a reporter's line ID as a broadcast. Honest relays then refused the reporter as unauthorized, which ends a listener | Lines and broadcasts have separate namespaces | `child_that_names_a_line_as_a_broadcast_…` |
| Any relay could send replies of 4 MiB to the viewers of an honest relay, overflowing their queues | Replies are at most 4 KiB, from a neighbor that was sent a request | `only_short_replies_of_the_neighbor_…` |
| Any relay could push an authentic bundle early or without video, which excluded the right ones from an honest relay's cache | A child supplies a stream only on request, during a stall | `child_supplies_bundles_only_after_the_source_has_stalled` |
| A relay could hold a viewer or a call with one bundle in every timeout | A client rejects a relay that delivers under a quarter of the frames | `viewer_leaves_a_relay_that_…`, `call_leaves_a_relay_that_…` |
| One packet of a source could demand 32,767 skip steps | An empty window moves in one step | `distant_skip_takes_one_step_after_the_window` |
| A 4 MiB batch of empty messages became four million events | At most 4,096 messages in a batch | `batch_of_empty_messages_…` |
| A viewer that reported a round trip of 1 ms could have each block resent every millisecond, and 128 repair symbols cached for it | After six answers, one in 250 ms. At most 4k + 8 repair symbols for k source symbols | `repair_request_in_every_millisecond_…` |
| The 512 KiB limit of a viewer's queue left out blocks that were sent and unacknowledged: up to 10 MB more | They count | `small_peer_that_acknowledges_nothing_is_closed` |
| One symbol of an anonymous peer allocated a window of 256 blocks | 32 blocks until it is authorized for more | `symbol_of_an_unauthorized_peer_…` |

## Left

The [threat model](../docs/threat-model.md#what-a-hostile-party-can-still-disrupt) lists these.

- **`KeyUpdateStored` is unauthenticated.** It moves only the activation time. Expiry comes from the roster view, so P3 holds.
- **An unconfirmed removal can void a later ticket.** That is a removal taking effect late, which its error allows.
- **A dead publisher's unconfirmed incarnation can supersede its successor.** The roster cannot tell it from a live
  publisher that registered at the same time, and stopping one of those two matters more.
- **The quarter of frames is a threshold, not a guarantee of quality.** A relay that omits video looks like a thin link. A
  relay relies on timeouts alone for its parent.
- A viewer discards a handshake whose Noise reply is authentic but whose sealed verdict is not. A relay gains only what
  dropping the reply gains.

## Checked without a finding

| Subject | Result |
| --- | --- |
| SFrame | Header, labels, nonce, associated data and ratchet follow sections 4.3, 4.4 and 5.1. The counter continues across keys, and a step cannot carry into the generation bits |
| Noise | Prologues bind the version and the header, invite or connection ID. Keys come from `Split()`, never the handshake hash. Low-order points fail. A ticket's key must be the static key |
| Key separation | Every signature, hash and derivation has its own label. The link's proofs sign the handshake hash, which includes the responder's key |
| Nonces | Signal and link keys own their counters. A repeated first message gets stored bytes or a new ephemeral key |
| Removal | Revocations precede the view time that relies on them. A freeze is permanent. An incomplete commit seals nothing. Vacated paths get random keys |
| Freshness | Every anchor is a send time of the receiver's own request, so delay only increases an age |
| Secrets | These crates have one log statement, for a storage error. `Identity` and `Invite` print no secret, and other key types have no `Debug` |
| Amplification | A response or cookie is about as long as its initiation or shorter. A new address gets one 37-byte challenge for a packet of at least 29 bytes |

## Second review

Another language model, which also wrote none of the code, read the later changes: failover, the rate hint, backpressure,
drain, held bundles, the frame deficit and the signal queues. It then read sealing and opening, the key tree, both
end-to-end handshakes, the removal path and key storage again. It too knew the specifications from memory.

**Fixed: an administrator could hide a later removal (P3).** A roster digest was a sum of 128-bit hashes, which is not
collision resistant. Wagner's algorithm finds 4,096 subscriber IDs that cancel the hash of a chosen future removal in
about 4 s. That removal returned the log to a digest that the publisher held, so every node skipped it, even if the
administrator had been revoked in between. A first fix put the sum of the serials in the low half, so that one log never
repeats a digest. Two sets on different nodes could still collide, which also hid a removal. The digest is now a
collision-resistant set hash; [the roster's entry](roster.md#digests) has the attack, the options and the cost.

The review reproduced three more defects with relays on loopback, which were fixed afterwards ([below](#fixes-after-the-second-review)):

| Finding | Observed | Remedy |
| --- | --- | --- |
| A source ignores a manifest that revokes the reporter | It accepted the manifest, and the reporter still received 200 frames | Verify the pass again when the manifest changes |
| Heartbeats have no timestamp, and each counts as progress | A relay stored those of 25 idle seconds and sent one every 450 ms. Its viewer stayed paused for 50 s of a live broadcast | Sign a timestamp in each bundle and apply I7 to it. Count no progress for a viewer that stays unadmitted |
| Backpressure delays frames before they get their timestamp | A live source of 3.2 Mbit/s on a 1.6 Mbit/s link: after 5 s of input, a call accepted a frame 7.1 s after its capture | Let a live source drop frames instead of waiting |

Read without a finding: the rate hint gives a viewer less than its own arrival reports do, and only on a validated address.
Held bundles are verified before use and are limited in number. Reported loss is clamped, so a backlog is always finite.
A frame that waits for backpressure fails when its call ends, a round trip before another call can start.

## Fixes after the second review

**Revoked reporter.** A source verifies its pass again with each new manifest. On an error it erases the session and closes
its links at once. The usual hang-up was rejected: it finishes the open bundle and answers repair requests for 0.5 s, which
delivers more frames (`source_sends_nothing_after_a_manifest_revokes_the_reporter`).

**Replayed heartbeats.** A heartbeat has a signed timestamp, and an admitted viewer applies I7 to it. Bundles with frames
already have timestamps, so they grow by one byte only. A joiner has no anchor, so each link's heartbeats count for 6 s. A
paused publisher admits nobody, and that timeout alone would move its joiners every 6 s, so the heartbeat also says
whether the publisher is paused. A recorded pause can therefore still hold a joiner: one heartbeat for each 200 ms of the
pause, replayed every 1.4 s with `SourceLost` in between. The timer is per link, because a shared one that restarts with
each new link would make the hostile link healthy again. `SourceLost` also counted as progress once after every bundle,
which bypassed this timeout and the one for unreadable frames; now only progress renews it. The tests are in
`crates/client/tests/viewer/progress.rs`.

The timeout for unreadable frames had that defect. Each new link restarted it, so the next bundle of the hostile relay
counted as progress, and the selector closed the new link before it could deliver. A relay that withheld signals held a
joiner of a live broadcast for all 25 s of a run in which the other relay took 100 ms to answer. A link that reached the
timeout now stays without progress until a frame opens.

**Late frames.** `send_live_frame` takes the capture time and drops a frame that is not sealed within 0.3 s of it. Dropping
whenever the backlog exceeds 0.5 s would be simpler, but the open bundle counts five times in the backlog, so one keyframe's
burst of datagrams could exceed it on a fast enough link (reasoned, not measured). For `udp://` the capture time is when
the socket was last empty, which needs no reader task or second queue; an overloaded input therefore drops its whole queue
at once (`live_frames_at_twice_the_link_rate_are_dropped_instead_of_delayed`).

**Not fixed: an ingest relay that withholds key updates.** Relays could count a parent's bundles as progress only if they
hold the key update of the frames' generation. By reading the code, that alone gains little. The ingest relay can instead
replace every frame with its hash, which keeps the signature valid and hides the KID, or withhold signals. Its children
also return to it, as their best-ranked parent, whenever it delivers a bundle under a key that they already hold. A fix
must make the publisher change its ingest relay, on evidence that does not pass through that relay.

## Third review

Another language model, which wrote none of the code, read the changes from `cc1b0ae` to `91e85b3` and the source of
`solana-lattice-hash`. It found no violation of I1 to I9, and changed no behavior. These results come from reading:

| Area | Result |
| --- | --- |
| Digests | Each register is in the sum at most once, so no lane wraps by repetition. A merge records a digest of the whole log before it returns. With the longer digest, a probe reply takes at most 1,089 of a datagram's 1,100 bytes |
| Heartbeats | The encoded option is signed and prefix-free, so a relay cannot strip it or pass it off as a frame's hash. The anchor changes only after the signature is verified |
| Congestion seed | It is one byte of the public handshake hash, not key material. A peer that grinds it gains less than by false arrival reports |
| Arithmetic | `Instant` subtraction saturates, the redirector's divisors are at least 1, and any reported utilization leaves a call's bundle interval between 39 and 119 ms |

The threat model now states four minor limits. One was reproduced: a publisher that was stopped for 1 s with SIGSTOP sent
all five `udp://` datagrams that arrived meanwhile, because their capture time is the end of the wait. Kernel receive
timestamps would fix that; it is not built. The others are that heartbeats show relays a lost roster majority, that a call
party learns its relay's utilization, and that subscribers can inflate a relay's load with false congestion.

## Fourth review

Another model reviewed `d21b331`, with which a viewer keeps a superseded incarnation's keys for late frames. It found no way to
accept an old frame after a new one, and no change to sealing. It reproduced four defects:

| Finding | Outcome |
| --- | --- |
| After the revocation of an announced incarnation, a replayed older header replaced the adopted one's. A manifest that revoked the adopted publisher then matched no header, and the viewer accepted 524 frames in 21 s. This predates the change | Fixed with a test: the header falls back to the adopted one |
| Bundles of two incarnations with one number shared `last_sequence`, so one replayed bundle caused five failovers in 12 s. This also predates it | Fixed with a test: the receiver returns the whole incarnation |
| Frames that waited for a key were not counted when their incarnation was erased (I9) | Fixed with a test |
| A relay that mixes delayed frames into unreadable bundles holds a viewer for 13 s instead of 4, now also across a restart | Stated in the threat model |

Two more models reviewed those fixes. One reproduced a second way past a revocation. A publisher that sent over 8,192 frames before its
handshake reply pushed the `Admitted` event out of a full queue, so the viewer never recorded its header. The viewer now asks the receiver
which incarnation it adopted. The other found that held bundles had no limit in bytes, that a restored header was not subscribed to again,
and that `leave` could close the link before its goodbye. All four are fixed in `a969970`, and all but the last have a test.
