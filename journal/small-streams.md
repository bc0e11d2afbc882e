# A thousand small streams on two threads

**Problem.** `capacity-streams` delivered 43 to 83% of its frames. Half of the profile was Ed25519, so the plan was to check
fewer signatures. Half the streams passed on 1.39 cores.

**The chain gains nothing here.** A feed already merges what its link lacks under the newest signature, and a stream's bundles
arrive 160 ms apart. Checking less would have meant forwarding unverified bundles, or trusting the publisher's link instead of its signature.

**The first fix changed nothing.** With batch verification and fewer pings, 62 to 70% arrived. The counters showed that all 1,000
publishers had replaced their ingest relay. A publisher kept only the latest request for long bundles. When the standby relay took a copy
during the start, its request displaced the ingest relay's, which never asked again. The publisher then signed every frame, so the
overload that had caused the copy never ended. With a request for each link, the scenario passed.

| Change | Effect |
| --- | --- |
| A request for each link, sent by the standby too, as soon as the publisher has announced | From collapse to a pass. Simulated: after a partition of 1 s the uplinks carry 1.23 instead of 1.56 times their usual bytes |
| Batch verification of one turn's bundles, with decoded keys | 29 instead of 49 to 57 µs for each signature in batches of 8 (microbenchmark). dalek's single verification was no faster than `aws-lc-rs` |
| Slow pings on links with long bundles | About 8 instead of 27 pings a second for each stream (computed) |

Their separate gains in the scenario were not measured. Together: six runs of six passed on two guests, with 0.93 to 1.31 relay cores.
On a later commit five of six did; the other had a delay p99 of 560 ms against the bound of 500.

Only a stream's own publisher can craft a signature that a batch accepts and a viewer rejects, and it harms only its stream. A bad
bundle fails its batch, whose members are then verified singly, so a hostile neighbor can raise the cost by at most about half.

## Overload

With both relays on one core, 46% arrived and nothing was refused: the load meter subtracts the time of joins, and a worker that is bound by
receiving has no timer overdue.

| Rule | Result |
| --- | --- |
| Count a worker with unread datagrams as not free | Still never saturated; 92% delivered, with a p99 of 3.6 s. It would also let a flood shed viewers |
| Shed a tenth of the small streams after 0.5 s without an empty socket | The admitted got 100% with a p99 of 383 ms. But 1,000 publishers that start at once keep a slow host busy for 1.5 s, and the plain scenario failed |
| The same after 2 s | Kept, but weak: in one run the admitted got 97% with a p99 of 1.0 s, and half of the viewers waited. Handshakes fill the spare time, so the socket empties now and then |
| Shed after 2 s with unread datagrams for over half of the time | Worse: 90 and 94%, and it shed streams in the plain scenario. Refused publishers and viewers retry, and their handshakes replace the load that was shed |

A refusal that costs no handshake is the probable next step.
