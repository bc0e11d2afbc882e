# Manifests: forks, distribution and bootstrap

## Problems

- A directory one version behind signed a second manifest with the same number. Nodes compared numbers, so `manifest push`
  exited 0 and nothing applied; that directory's next manifest dropped an earlier revocation.
- A push was confirmed from memory. Clients never stored a manifest.
- A manifest of 1,000 relays has 79 kB. Sending it to each from one 20 Mbit/s link takes at least 32 s.
- A ticket died with its six relays, and a link needs the relay's key, so a DNS name alone could not help.

## Forks

| Option | Result |
| --- | --- |
| Refuse a manifest that drops a revocation | Rejected on paper. A client that once saw an unpushed fork would refuse every later manifest, and nodes could split for good |
| Sign each revocation separately | Manifests of version 1 have no such signatures, so whole manifests are needed as evidence anyway |
| Keep the newest manifest and every fork that adds a revocation | Chosen. The merge is commutative, so any exchange converges, and the next signature after `manifest pull` makes the forks redundant |

Merging makes a fork harmless for revocations, but not for the list of nodes: two `credential revoke` commands in a backup
directory give a higher version with old relays. So a manifest names its 16 predecessors, and `push` first asks the
relays and refuses a manifest that does not descend from theirs.

## Distribution

Considered: a tree of links from the administrator, which needs a new kind of relay-to-relay link and a fallback for dead
inner nodes. Bootstrap needed a fetch without a link in any case, so that one exchange does everything: each node asks two
random relays for their manifest ID every 250 ms (80 bytes each way), and downloads on a difference. The administrator sends at most
256 kB at a time, and otherwise only polls. The same polling repairs a node that missed a push, and gives a node with a read-only
file the newest manifest at its start.

Measured with 1,000 real relay processes and one roster node in one network namespace, the administrator behind `tbf` at
20 Mbit/s each way, no added delay, on a 32-core machine that was busy with other work: three pushes took 3.2, 2.9 and 2.7 s at a load
average of 32, and one took 6.2 s at 57. The administrator sent 3.3 to 4.2 MB for each. All 1,001 files matched afterwards.

## A long manifest on a thin link

The first guess was that a call only had to start before the manifest, so relays deferred it by 2 s. On a 300 kbit/s link
with a 200 ms queue, three audio calls of 9 s each:

| Manifest | First frame | Longest gap | Audio frames lost |
| --- | --- | --- | --- |
| 3 relays | 0.17-0.30 s | 0.30 s | 0 |
| 1,000 relays, deferred by 2 s | 0.15-0.29 s | 1.61 s | 88 and 102 of about 445 (the third was not recorded) |
| 1,000 relays, pulled by the client at 40 kbit/s | 0.35-0.41 s | 0.41 s | 0 |

The deferral only moved the damage into the call. A relay cannot choose the pace: a standby link carries no media but shares
the client's bottleneck. So the client pulls from one relay, slowly while it joins or gets media, and fast otherwise, since
a source whose invite lacks the reporter's present relays needs the manifest to connect at all.

## One assembler for both carriers

The pull on links and the fetch in datagrams were two state machines, each with its own defence against a source that stalls or lies.
`manifest_fetch/downloads.rs` now serves both. Sources with the same offer share chunks, and start over alone if the result is invalid.

Sending the fetch datagrams beside the link was rejected on paper. Any ticket holder can read and forge them, they bypass the link's
pacer, each request is as long as its response, and the TCP fallback takes their responses for proof that UDP works.

The roster's `manifest_exchange.rs` was to go as well, and stays. Its 39 lines transfer nothing: they decide when a link announces its
manifest ID, with the manifests in the same ordered message. That order keeps an acknowledgement from overtaking the manifest that
moves a node, and the IDs are the votes between forks. A pull would have to hold replies back until it ends, and adds a round trip to a revocation. It was not built.

## Names

Names never reach the state machines. A manifest always has addresses, and a name serves only to find a newer manifest.
This keeps the selector and the simulator free of DNS, and also covers relays whose keys have changed. The search starts after 3 s of
silence, not sooner, because it shows a source's address to a resolver and to more relays than its call needs.
