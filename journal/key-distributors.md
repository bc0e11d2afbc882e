# Key distributors

## Results

[The record of 0.4.0](release-figures.md#key-distributors) has the final runs. Earlier ones, with `bench` on 32 cores (AMD EPYC), which the load generator shares with the servers:

| Build | `home-restart`, p99 in ms; bound 1,200 | `home-takeover`, p99 in ms; bound 2,200 | `join-rate` |
| --- | --- | --- | --- |
| The first | Three runs from 1,300 to 1,600 | One run of three missed, by 39 | Passed twice |
| `ed885890`, which delays a crowd's search | 1,061, 903, 864. The second run **failed** with 99.883% of the steady frames, against 99.9 | 1,993, 1,875, 1,830 | Passed three times; p99 1,089, 918, 823 ms |

| 8,000 listeners, 200 joins and 200 departures a second, one run each | No distributor | Eight |
| --- | --- | --- |
| Listeners for each relay core | 4,973 | 4,935 |
| Wire ratio | 3.61 | 3.51 |
| Join: median, maximum | 238, 532 ms | 320, 620 ms |
| Lockout: median, maximum | 752, 982 ms | 730, 1,053 ms |
| The publisher's uplink | 1,449 kbit/s | 466 kbit/s |
| All distributors | | 0.34 cores |

So a slice every 500 ms costs a relay under 1% for each viewer, which is within the noise, and a join costs one more round trip.
In `sim`, a publisher of 32 kbit/s on 5% loss sends 273 kbit/s without distributors, 340 with eight, and 425 while 100 viewers join each second, which
fills nearly every batch of clock requests. Keys and clocks thus take about 150 kbit/s, whatever the audience.

Evicting departed viewers in batches lowers the key updates of 600 viewers with 15 joins and 15 leaves a second from 35.4 to 8.5 kbit/s.

At `8b0b940`, of 200 random schedules with distributors (seeds from 10^12 + 6000), 20 violate P5, against 16 of 200 without (from 6000), and none P1 to P4.
The former also kill, pause, partition and duplicate distributors. Nine of the 20 fail without distributors too; most others miss
the bound of a join by under a second.

## The restart

**The limit** is the round trips. In `sim`, where nodes compute in no time, with the links of `home-restart` (40 ms to the publisher):

| Step | Done after, ms |
| --- | --- |
| Links to relays, roster nodes and distributors, all in parallel | 40 |
| Their authentication | 85 |
| Registration: a read, a reservation, its completion and the confirmation | About 290 |
| The header is at the ingest relay | 310 |
| Down the tree, a clock request up, and its proof down. The first share and the subscription overlap with that | 510 (p50), 580 (p99) |

That does not depend on the cluster: with 60 relays in 30 zones, 20 seeds have a p50 of 490 to 596 ms and a p99 of 600 to 642. Real processes with 30 viewers take the same.
Everything above it is the relays' CPU time, and grows with the viewers of one thread, not with the audience. At `ed885890` the ten relays of `home-restart` took 4.0 cores
in steady state, 2.5 in the silent second, 5.0 in the next, and 8.2 in that of the return. That gave a p50 of 760 to 800 ms.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| From 1.1 to 1.5 s into an outage, every viewer asks other relays whether they have the stream | Distributors sign that the publisher is down | Handshakes of 100 simulated viewers: 512 to 19 in an outage of 2 s, and 1,204 to 107 in one of 6 s |
| The return costs a viewer about 15 sends and 11 received bursts, where 0.4 s of playing cost 6 and 2. Most are repeats on lossy links, which a busy worker omits, but it measures its load too late | A worker raises its send interval when the header arrives, to 25,000 batches a second | 3,000 listeners on one thread of a busy host, p50 / p99 in two runs each: 874 / 1,136 and 692 / 833 ms without, 695 / 781 and 674 / 762 with |
| A viewer repeated its subscription and cursors at its first key | It does so only for the embedded distributor | One exchange of four; not timed |

With all three, the relays take 2.7 cores in both silent seconds and 5.0 to 5.2 in that of the return. The [final runs](release-figures.md#key-distributors) have a p99 of 833 and 764 ms, and 1,698 and 1,546 for the takeover.
**The first run of each failed,** with 1,322 and 2,643 ms. The guest's CPUs waited 27 and 165 s for their host then, against 2 to 10 s otherwise, and in the takeover the same steady load took 5.2 cores instead of 4.2. That is a coincidence
in time, and nothing else was traced. The runs were not repeated. A return has no slack for such a host: the generator alone needs 14 cores in that second, and lags by 140 to 270 ms even in the runs that pass.
About 330 of 21,000 viewers still search during a run of `home-restart`.

At the million's density, with three relays and 4,000 listeners on one CPU of a busy host, three alternating runs each gave these p50 / p99. The generator lagged by up to 1.4 s before and 0.6 s after.

| Build | Run 1, ms | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 3,039 / 4,727 | 2,945 / 4,207 | 2,765 / 3,627 |
| All three changes | 1,387 / 1,952 | 1,058 / 1,774 | 1,411 / 1,971 |

That thread takes 60 to 100% of its CPU for the media alone. So the bound of 1.2 s needs spare time, which 2,000 to 3,000 listeners leave. The million has not been run again.

**Who may say that the publisher is down?** Not the relay, which could then keep its viewers from the stream. Not the distributor alone, which may be cut off from a
running publisher. A publisher that no roster majority hears cannot seal, so the distributor states that. A relay could still delay or replay the statements. Wall clocks would bound that only for
viewers whose clock is right, so a statement counts from a share, whose arrival the viewer knows. After a clean stop, a viewer without the final bundle searches as before.
The remaining handshakes follow suspicions of lossy links: in one outage of 6 s, 11 for unanswered pings and 13 for lag at a high measured loss.

Not built: relays could hold the viewers' nonces during the outage, so that the proof follows the header. The first share arrives only about 80 ms before the proof does now.

**The failed run** lost 3.2 frames for each viewer, and the bound allows 2.7. Its timeline was not kept. In all other runs that I examined, the steady loss is the frames that were captured just before
the crash: one or two die with the publisher, and some viewers also lose their last batch, which no later packet reveals. That adds 0.2. The simulator always loses 1.2, because its timers are exact.
A real bundle's timer drifted against the 20 ms frames, so a bundle waited for up to 20 ms after its second frame, and a few more milliseconds of delay would cost a third. A bundle without video now
ends with a frame. That this was the cause is not proved: of 24 small runs each, the worst lost 2.7 frames before and 2.5 after.

## Frames before a pause

When everyone lost the roster, the publisher went on to the generation that it had drawn just afterwards. Only its embedded distributor could release that, so after an outage of 6 s
viewers had lost up to 0.5 s, and `publish` exited with 0. Counting those frames as undelivered would only report the loss, and a longer wait for the key ends at the freshness window.

A generation that some distributors lack now activates only while the roster view is under 1.25 s old, since their viewers then can get it elsewhere. The price is a pause that starts up to 0.5 s sooner, so
an outage of 2 to 2.5 s now causes one. Frames can still [lack their key](bug-key-source-changes.md#a-long-roster-outage-during-a-failover) if the roster fails for long while viewers leave a dead distributor.

Of 150 random schedules with distributors (seeds from 10^12 + 31000), 19 missed P5 before the changes of these two sections and 21 after, and none P1 to P4.

## Overload

[The whole night](browser-night.md#the-whole-night) showed a collapse by counters only. One pause of a server does not cause it, so the simulator got `stalls`: a server
alternates at random between running and stalling. The runs have 1,500 viewers and about 400 later joins, four distributors that compute 400 handshakes a second while
they run, five roster nodes, and 25 s of stalls. Each figure is one run with seed 1, and P1 to P4 held in all.

| What stalls; longest stall, longest run | Build | Admissions | Failed sources | Relays left for keys or signals | Frozen | Joins over 3 s |
| --- | --- | --- | --- | --- | --- | --- |
| One distributor; 3 s, 0.6 s | Before | 5,247 | 3,591 | 0 | 0.0% | 0 |
| | After | 2,349 | 466 | 0 | 0.0% | 0 |
| All distributors; 2 s, 0.3 s | Before | 18,806 | 38,377 | 1,361 | 17.1% | 280 |
| | After | 6,838 | 4,898 | 196 | 0.1% | 180 |
| All roster nodes; 0.99 s, 0.05 s | Before | 5,208 | 6,373 | 278 | 3.8% | 5 |
| | After | 2,545 | 658 | 8 | 2.5% | 1 |

| Cause | Change |
| --- | --- |
| A viewer closed its second session at the first key of a stalling distributor, and handshook again at the next stall | It keeps the session until the better source has been on time for 5 to 15 s. The device limit is unaffected, because the best distributor still sees every device |
| A viewer could not tell whether another distributor would be better | The publisher signs which are **late**. While no alternative is on time, the timeout is 3 s instead of 1.2 s, and it restarts when the first recovers |
| Any late key counted against the relay | Only one that the publisher says was stored. Otherwise the relay owes at most an admission, and a signed queue excuses that |
| Up to 4,096 hellos waited at a distributor, which cannot know that their viewers have left | Once one is 300 ms old, the queue holds one second of admissions. Relays hold the rest, serve joiners in a turn of their own, and discard abandoned hellos |
| The embedded distributor's grants, claims and updates took the whole uplink | A crowd is admitted only while all traffic is under 85% of the link's rate |

The first three changes alone (the second in a weaker form, which still let viewers reach the embedded distributor) cut the second case to 7,234 admissions, but **raised** its frozen share to 26%.
The rest removed that. The joins of that case stay slow: its distributors admit about 50 viewers a second each.

For the uplink, 4,000 viewers with old tickets joined a broadcast of 1.2 Mbit/s on 5 Mbit/s within 0.5 s:

| Limit | Frozen, on links that carry the video | Admissions a second |
| --- | --- | --- |
| None | 25% | Not measured; the median join took 11 s |
| 70% | 0 | About 170 |
| **85%, and bundles of 40 ms** | 0 in four runs | About 300; the median join took 7 to 9 s |
| None, and no external distributors | 0 | About 900 |

An admission costs about 800 bytes with distributors and 300 without, because a grant holds up to 15 generations and each hello needs a claim. So the limit applies only with them.

**A wrong first version.** The queue's limit was 0 once a hello was 300 ms old. Behind a slow roster every hello is, so each link kept its least window of 64, and idle distributors
admitted a few hundred a second. A run with 200,000 listeners showed it. With 1,000 joins a second and a round trip of 400 ms to the roster, the joins' p99 in `sim` was
927 ms without any limit, 2,357 ms with that version, and is 1,511 ms now. A floor of 400 hellos gave 1,429 ms, and was not kept.

**Removals of 51 to 71 s.** The publisher had its roster views meanwhile, so I suspected the administrators' own congested paths. A removal takes three rounds, and only a finished request
counted as progress. It therefore timed out after 10 s and started over for as long as the congestion lasted. Each round now counts. The slowest of 260 removals, in four runs with 60 s of a bad link:

| Loss, round trip | Before | Each round counts | Also 3 s of silence before a lossy link is replaced (not kept) |
| --- | --- | --- | --- |
| 10%, 3 s | 80 s (never) | 45 s | 45 s |
| 50%, 0.4 s | 61 s | 30 s | 23 s |
| 70%, 0.1 s | 52 s | 53 s | 53 s |

So this is one cause of such waits, and nothing proves that it was the night's. The last row is not traced; a third of that load takes under 3 s.

**Mass removals.** They overflow the feed of a distributor with few viewers, such as the embedded one. Its claims were lost with it, so rule 10c made every joiner wait for a keyframe
for 15 s. An overflowed feed now keeps its claims, like that of a watcher that has died.

Of 550 random schedules with distributors (seeds from 10^12 + 7000 and + 8000), 56 missed P5 before the changes of the first table and 59 after, and none P1 to P4.

## Key updates for each zone

Every relay with viewers gets every distributor's whole updates. `key_scale` with one distributor's share of each audience, and each departure counted as a removal, bounds their payload:

| Audience | Distributors | Changes a second, at each | For each relay | Of a zone's link of 500 Mbit/s |
| --- | --- | --- | --- | --- |
| 40,000 | 4 | 50 | 0.7 Mbit/s | 0.1% |
| 200,000 | 8 | 125 | 3.4 Mbit/s | 0.7% |
| 1,000,000 | 16 | 63 | 4.3 Mbit/s | 0.9% |

That exceeds the stream itself from 200,000 on, but is at most about 1% of what a relay sends to its viewers. A tree for each zone would tie a session to its zone, so that a failover to another
needs a handshake. The alternative keeps one tree, gives each zone a subtree, and lets relays prune updates under a Merkle signature. With random changes at the rates above, a zone would then need
8 of an update's 104 nodes, 13 of 258, and 20 of 165. But a relay must fetch the subtree's history before a viewer from another zone gets a key, just when zones fail.
Both designs slow that failover to save under 1% of a link, so **neither is built.**

## Review

A second reader checked the code against the safety rules and the design review. The rules hold. It found:

| Finding | Outcome |
| --- | --- |
| A viewer that returned from the embedded distributor lost its media subscription when its old leaf was evicted: 150 false failovers of 150 viewers | `UnfollowKeys` |
| Distributors' frame secrets never reached the checker, so P1 could not fail for them | Fixed |
| The check of removed viewers that rejoin ignored external admissions | Fixed |
| The check of duplicates forgot a viewer's frames at its restart, so it missed a roster that calls every claim exclusive | Fixed |
| No claim is exclusive for 15 s after a roster node starts, so nearly every simulated join took the fallback of rule 10 | The testbed's first start is exempt. Before that and the feed scheduler, 62 of 300 random schedules missed P5 |
| Departed viewers were evicted at once | Rule 5 is built |
| The model had no history that needs rule 10b | It now loses the claims of a first run |

`defects.toml` plants a breach of rules 1, 2, 4, 5, 8, 9 and 10. A unit test catches that of rule 4, and the checker the others.
In the first implementation, a ticket was expanded with the key stream's ID instead of the channel's.

## Limits

- The list of distributors is fixed for an incarnation, and the manifest shows their addresses.
- A joiner cannot tell a dead distributor from a relay that withholds its key stream, so it may also change its relay.
- A crashed device's session at an external distributor does not expire by silence, so that subscriber's later joins wait for a keyframe.
- At `8b0b940`, `sim --random 1 --seed 1000000005070` has 12 s without a frame after both relays have altered and dropped control messages.
  On 20 other seeds, that schedule has one gap of 15 s, and without the distributor one of 5 s. The cause is not known.
- The 3,000 joins that [waited after 20,000 removals](browser-night.md#five-nights-without-video) are not reproduced: in `sim`, with two distributors and 100 joins a second, the slowest takes 647 ms.
- The model lacks the lease mode without distributors, and the embedded distributor's view at the draw.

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
- `channel secret = KDF(channel root, channel)`, 16 bytes. The root derives from the organization's seed, and is in administrators' files. Publishers' credential files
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
  KeyStream { distributor, Follow | Close | Join | Request }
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

An incarnation with distributors draws a share every 500 ms, while its own roster view is fresh. The generation is
valid until 2.5 s after the sender's view, and later views [extend it](bug-distributors-halve-round-trip.md) to at most 2.5 s after the draw. The embedded distributor wraps it at once. An external one probes the roster, and wraps
it once a majority has answered that probe. A new link gets the shares that a joiner could still need. The sender activates 450 ms after all
distributors have stored the update, without those that have stored none for 2.5 s. If the active generation expires first, [one suffices](#frames-before-a-pause).

The sender's view covers manifests. So a revoked or unlisted distributor gets no offer later than 2.5 s after a roster majority has
stored that manifest, and every share that it holds has expired by then.

An incarnation **without** distributors keeps extending its generations by roster views, and rotates only after an eviction or 10 s. Its one
distributor shares the sender's memory and clock, which is the existing argument for P3. Rotating every 500 ms would cost each viewer of every
small broadcast 20 times the slices and signature checks, and gain nothing.

### Viewers

A viewer whose secret matches `secret_id` ranks the header's distributors by a rendezvous hash of its subscriber ID. Its **key sources** are the
best three, and then the embedded one. Any other ticket has only the embedded one, as before.

- It opens the first source, and sends a clock request in parallel.
- It opens the next after 1.2 s of bundles without a new generation, or at once if its relay says that the last one's stream has stalled. [Overload](#overload) has the exceptions.
- When a source has delivered each generation for 5 to 15 s, it leaves all **worse** ones. Better ones stay open. When one of them returns, the viewer
  handshakes with it after a random delay of up to 10 s.

A restart of the sender costs a viewer one slice and one clock proof. Relays batch clock requests every 20 ms for such a stream, and 40 ms toward the publisher.

### Safety rules

1. A generation that is offered seals only until 2.5 s after its share was drawn. Nothing extends it further.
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

- (a) A node calls a claim **exclusive** if no other feed of the channel that was probed in the last 15 s has the subscriber's tag. With a majority
  of those, the distributor's own table decides as before. Otherwise the viewer starts at its own start, by its clock proof.
- (b) A share is released only while a majority holds all claims. View times already have that property. So each frame of the last 10 s that an
  earlier run could open has a majority whose feed was probed within 12.73 s, and any other majority meets it.
- (c) A node that started, or discarded a feed, in the last 15 s calls no claim exclusive.
- (d) Claims form a hash chain over their hellos, and a node accepts a batch only if it continues the feed's chain. That is also rule 3b. A watcher that
  sees a chain that is not its own has a twin. It takes a new watcher ID, which makes the twin's feed another feed under (a).

This needs no clock at the restored process, and not the rule that a share goes to only one instance. It costs each join a round trip to the
roster, which sees a keyed tag of 8 bytes for each viewer.

### The device limit (rule 11)

All devices of a ticket have the same ranking, and each returns to the best source that works. So they meet at one distributor, whose limit of three
applies. The limit is exceeded only while devices reach different distributors, and for 10 s after that. Refusing a device meanwhile would need the
unreachable distributor to say whether its devices still run, and P5 gives a failover 3 s. A modified client can evade the limit, as it always could.

### Model

`experiments/key-distributors/model.py` runs symbolic histories with crashes, restored snapshots, concurrent senders and copies of distributors,
replays, and restarts of three explicit roster nodes. It checks P4 across restarts after restores too.

With all rules, none of 3,000 histories of 250 steps fails. Each omitted rule fails in some of 2,000: 10a in 419, 10b in 1, 10c in 5,
10d in 80 and 11 in 1,803.
