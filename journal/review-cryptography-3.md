# Review of clock rates, batched signatures, call probes and the changed tests

The reviewer is a language model that wrote none of the reviewed code. This is not an outside audit. It read the changes from `22dce23`
to `c8db53b` in `e2ee`, `proto`, the relay, the transport's links and handshakes, the gateway and the testbed against I1 to I9. It did not
read the congestion controller, and read only parts of the selector. It knew quinn's interface from memory, and fuzzed nothing.
It also made the fixes below, except those of calls, and nobody else has reviewed them. All figures are simulated.

It found no violation of P1 to P4. Every finding concerns availability.

## Fixed

| Finding | Evidence | Fix |
| --- | --- | --- |
| The bound on frame ages now needs an answer from the publisher every 55 s. A viewer blamed no relay for a missing one, and sent its challenges to the old relay even during a trial. So a relay that withheld replies stopped its playing viewers for good | 12 of 12 seeds, from 58 s to the end of the run. The existing test lasted 18 s | Six unanswered challenges count as withheld signals, and a key slice does not clear that |
| An ingest relay that altered replies stayed every relay's parent, and stopped the broadcast for 34 to 36 of 40 viewers | With the first fix alone, viewers found the standby relay by chance: gaps of up to 7.5 s with 8 relays, and 31 s with 40 | A relay leaves a parent when a third of its viewers have each had three hellos answered without stating a key cursor. P5 then held on 48 of 48 fresh seeds with 8 or 40 relays |
| A viewer's media messages, which have no rate limit, entered the relay's signature batch. Each cost a check, and failed the batch of the genuine bundles | The test failed before the fix | Only a peer that may supply bundles gets a check. `signature_batch_failed` counts failed batches |
| A call's relay could excuse any loss by forging one probe a minute, or by stating a rate of 0, from which no train grew | By reading; the fix has unit tests | Trains count for each link and not on the current one, and the first has a least length |
| `[expect]` read an unreported counter as 0, so a misspelled name passed every upper bound | By reading; the fix has a unit test | It fails again. The one counter that needs it is always reported |

**A wrong guess.** A joiner takes the rate for a trial from a bundle that it has not verified. I expected a forged rate to block the trial.
A test showed a move after 1.1 s with either rate, because a train is judged only beyond 8 ms of jitter.

## Not fixed

- A parent that forges the replies of less than a third of a relay's viewers is not replaced. Those viewers search by themselves.
- Challenges grow with the audience: 1,300 a second for 40,000 viewers and 33,000 for a million (computed). Both scenarios with a bounded
  publisher's uplink and 10,000 viewers or more end within 45 s, so neither shows whether frames stay fresh there.
- The initiation's viewer flag is cleartext and unauthenticated. The threat model says what follows.
- A publisher can craft a signature that a batch accepts and viewers reject. That harms only its own stream.
- Any source of a line can evict the bundles that another sent ahead of its bridge, which costs that call up to 0.4 s of media.
- `invite revoke` follows a dangling symbolic link in `reporter.invites.revoked/`. Root can thus create an empty file for the directory's owner.
- 26 of 600 fresh random schedules failed at `14f6753`. The eleven that were read are failures of P5; they were not traced.

## What holds

| Subject | Result of reading |
| --- | --- |
| Age bound | Each term errs toward a greater age, rounding included. An echo is read after authentication, and its arithmetic is checked or saturates. A peer that lies in it only misdates its own frames. Only call signals use the nominal rate |
| Held frames | They pass the same order and age checks on release, and a hold counts as no progress |
| Signature batch | A queued bundle has no effect. The queue is emptied before every other event, so the key cannot change between a check and its use |
| Shared signature check | An entry needs the same kind, stream, key, signature and bytes, and each viewer hashes any bundle that differs. Failures are not cached |
| Cookies | A reply is shorter than its initiation, and is valid only for the address that receives it |
| `JoinBlocked` | The count is clamped to the granted limit, so a link's queue keeps its bound |
| Deferred acknowledgements | The bit is authenticated, and delays only its own link's feedback |
| Gateway | The limits, the retry for unproven addresses and the certificate's reload are those of before. A session gets its socket only after the handshake has proven its address |
| Zones | An invite without a zone implies the same ranking as before |
| Lookahead | A datagram reaches a client at its kernel timestamp plus the link's delay, and jitter only adds. Measured delays no longer include a generator's lag of up to 40 ms, so they are not comparable with earlier runs to that extent |

## Changed tests

No test was newly ignored. The required scenarios are unchanged, apart from two more expectations in `layers.toml`.

| Change | Verdict |
| --- | --- |
| P5's exemption for replayed frames is gone. The narrow relay's calls, the distant failover, the skipped block and the sweep at 20% loss got tighter bounds | Stricter |
| A withheld frame is accepted up to 9,167 ms instead of 10,000, and a delay of 9.5 s became 8.5 s. Idle streams send 3 signals for 2, and idle calls 40 to 48 for 40. The arrival estimate grows by 18% for 0.1% | They follow from the margin for clock rates. Three new tests cover the hold and the rate of challenges |
| A viewer leaves a dead zone in 500 ms instead of 400, and a relay with a faulty source in 3 s instead of 2.5 | Looser, with the behavior. They now also assert no early attempt, and a trial after 0.5 s |
| A viewer's return from busy relays had its bound raised from 2.5 to 5 s | It passes with 2.5 s, which is restored |
| The backoff from slow remote relays is tested at 1,200 ms instead of 600 | A new test requires a move at 600 ms |
| The tests of the ping allowance, the load meter and the calls' load have new values | They restate changed rules, and cannot be compared |
| A false gap needs consecutive frames of the same track too | Looser and correct: missing video is reported when it resumes |
| `five-nights-full-rate.toml`, which is new, went from 100 relays to 160 | Its result applies to 160 |
| The exemption `relays_full` also stops the clock of playing viewers | Left. Their frames still count, and `overload.toml` requires 99.9% of them |

## Structure

The count is that of [review-structure.md](review-structure.md), top-level constants outside tests. The files of each area were
chosen again, so the first column differs from that review's by a few.

| Area | `22dce23` | `c8db53b` |
| --- | --- | --- |
| Congestion and overload | 176 | 206 |
| Failover | 107 | 137 |
| Link timers and repair | 74 | 85 |

**Every area grew.** Of the 30 more for failover, 20 are in the clients, mostly for the calls' probe.

The relay's node had 618 lines, and is now three files. `fanout/feed.rs` had 518, and is now two. A search for six repeated lines gave 166 pairs, all but three
by shape alone. A search for debug output in the changes found none.
