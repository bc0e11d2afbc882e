# Independent check of the promises

The checker is a language model that did not write the code. This is not an outside security audit. It read the
requirements, the README and `docs/`, listed what they promise, and compared that with what clients sent and received.
All runs were on one shared, busy machine, over loopback or in the simulator.

## What is promised

| Source | Promise | Result |
| --- | --- | --- |
| P1 | No plaintext or frame key in a relay's memory, disk or traffic | Held |
| P2 | No key and nonce pair twice, across crashes and two live publishers | Held |
| P3 | Lockout within 3 s of a confirmed removal; a pause, never a fallback | Held; slowest 2.2 s |
| P4 | Each frame at most once, in order, unaltered and fresh | Held; finding 1 went around freshness |
| P5 | 99% decoded at 20% loss; joins and resumptions within 3 s | Findings 2 to 4 and 7 |
| Architecture | A confirmed removal survives crashes and an old or empty disk | Held |
| Architecture | Publishers and calls keep links to two relays | Finding 2 |
| Operations | A removed ticket stays void after a publisher restart, a readmission and a roster replacement | Held |
| Operations | An expired ticket, a revoked administrator, publisher or invite, a fourth device and a second publisher each end the session | Held |
| Operations | Exit codes 4, 5 and 7; a drain exits with 0 within 5 s | Held |
| Operations | Files have mode 0600 | Finding 5 |
| Operations | Nodes' logs and files hold no subscriber names | Held |
| Threat model | Only the two parties get a call's media, and both see one safety code | Finding 1 |
| Protocol | Datagrams of at most 1,200 B, and at most three times the bytes back to an unvalidated address | Held |

Not checked here: performance figures, the table limits, spreadsheet input, the joiner's 5 s window, real power loss, and
separate machines.

## Method

**Black box.** A harness outside the repository shares no code with the product or its testbed. It starts 4 relays and 3
roster nodes from the released command, each behind a UDP proxy. The proxy drops 10, 15 or 20% in each direction, adds
20 ms, and follows 4% of the datagrams with a copy: altered, truncated, up to 11 s late, or from another address. Frames
go through `publish`, `watch` and `call` on standard input and output. A run takes about 100 s, with about 25 viewers at a
time, 150 in all, and three calls.

A seed orders 18 phases. They kill one, most or all relays, suspend and drain one, and kill, suspend, supersede, revoke
and partition the publisher. They leave a removal on one roster disk while a second is stale or empty, replace a roster
node, and readmit, expire and overuse tickets. Viewers and callers are suspended beyond their freshness windows meanwhile.

- Every payload ends in zeros, so its ciphertext in a relay's memory dump reveals the keystream. One keystream under two
  different frames violates P2. The proxy also compares link counters.
- For P1, every 16 bytes of a dump are tried as an AES key on sampled keystreams. That needs no hook in the product.
  The same search must find keys and the plaintext marker in clients.
- P3 is judged by the frames that a removed viewer's unmodified command outputs. Only the testbed's attacker keeps and
  pools keys, so that part of P3 was reviewed and rerun, not rebuilt.
- P5 counts all frames sent outside faults, which is stricter than the frames that arrive.

The harness was run against six of the defects in `crates/testbed/tests/defects.toml`, at least one for each of P1 to P4.
It first missed `no_generation_expiry`, because it stopped writing frames when the publisher reported a pause. It now
catches all six.

**Simulator.** The built-in random schedules rarely judge P5's times, because most contain an exempt fault. New schedules
hold only faults that P5 covers, with joins and a removal around each: three or six in a row, on 2 to 45 relays and up to
6 zones. A matrix of 180 single events missed finding 2, which needs two faults in a row.

## Findings

1. **A listener sent its earlier input to the next caller.** `call listen --input -` held standard input back while no
   call was connected. Of the first 133 frames that a second source received, 121 were captured before it dialed, and
   that backlog starts where the previous call ended. A publisher likewise sealed the backlog of a pause as fresh.
   Fixed: input waits only for the first connection of a publisher or a source.
2. **The standby relay was lost after a brief silence of the first.** The selector opens a second link to a silent relay,
   in case it restarted. When the relay answered again, those two links counted as the best two, and the standby was
   closed for good. A later hostile ingest relay then stopped the broadcast for all of its 6 s. Fixed: one link counts
   for each relay. That case now resumes in 0.5 s.
3. **Joins during one relay's failure took 3.0 to 3.3 s** in 10 of 200 schedules. Handshakes were retried at 0.7, 1.6 and
   2.7 s, and the failover and the return to the old parent could each lose one. Fixed: retries at 0.7, 1.4 and 2.1 s.
   None of those 200 fails now.
4. **Two relays that altered frames for 0.4 s cost 3.2 s**, since both were avoided for 3 s with nothing else to use.
   Fixed: the delay drops to 0.5 s when no link is healthy. That case now takes 0.85 s.
5. **`roster.redb` had mode 0644.** Fixed.
6. **The testbed's P5 verdict was too lenient.** One slow or lossy link profile, even an unused one, exempted every viewer,
   and any fault of a caller or a single roster node exempted every time. It is now judged for each profile, and those faults
   no longer exempt. The other definitions match the scenario format.
7. **The threat model promised more availability than the product has.** It said that one honest, reachable relay suffices.
   These cases are not fixed, and are now listed there:

   | Case, in the simulator | Effect |
   | --- | --- |
   | The ingest relay forwards frames but withholds key updates and signals for 20 s | No viewer plays until it stops |
   | Another relay does the same | Its viewers move after about 4 s |
   | Both relays of a publisher, or of a call, alter frames for 7 s | Nothing arrives until they stop |
   | Both relays of a publisher lose the other relays for 7 s | 3.5 s with 4 relays; up to the whole fault with more |
   | The best 6 of 12 relays, or 11 of 12, stop together | 3.1 to 3.5 s |
   | 7 of 8 relays stop, including all six of a ticket | The joiner waits for a restart |

   The first matters most, because one relay suffices. A relay would have to notice frames of a generation whose update
   it lacks, and treat its parent as stalled.

Findings 1 to 6 each have a test.

## After the fixes

| Black-box seed | Loss | Accepted frames checked | Slowest lockout | Slowest join | Slowest resumption | Frames missing outside faults |
| --- | --- | --- | --- | --- | --- | --- |
| 15 | 20% | 140,270 | 2.16 s | 1.54 s | 1.10 s | 0 of 13,668 |
| 16 | 15% | 148,579 | 2.15 s | 1.48 s | 0.83 s | 0 of 21,199 |
| 17 | 10% | 146,127 | 2.11 s | 1.49 s | 0.89 s | 0 of 21,271 |

Every promise held in these three runs. Seeds 15 and 16 failed once before, through the harness: its shell exited while
clients were suspended, which sent them SIGHUP. Joins that overlap a relay fault are timed only in the simulator.

Also without a violation: 572 schedules of consecutive single relay faults, 550 built-in random schedules on new seeds, two
of the new schedules in `bench` with 40 viewers, and `relay-faults`, `key-faults` and `harsh-links` in `sim` with 100
viewers and a new seed. Of 120 schedules in which several relays fail together, 16 missed 3 s before the fixes, and 10 after
the fixes for findings 2 and 4. Those are the cases of finding 7.
